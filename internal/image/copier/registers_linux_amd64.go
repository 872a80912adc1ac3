package copier

// Registers go by their DWARF numbers.
const registerSP = 7

// argumentRegisters are in the order in which Go passes the words of arguments.
var argumentRegisters = []int{0, 3, 2, 5, 4, 8, 9, 10, 11}
