package copier

// Registers go by their DWARF numbers.
const registerSP = 7
