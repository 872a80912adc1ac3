package model

// Sack is passed in registers, has padding, and is too large for the compiler to split.
type Sack struct {
	Fragile      bool
	Grams, Cents int
	Zone         int16
	Label        string
}

// Route is cleared and copied through a register that has its address.
type Route struct {
	Stops        [4]int
	Depot, Notes string
}

// Load has pointers before a large field.
type Load struct {
	Holder *Item
	Status string
	Route  Route
	Closed bool
}

//go:noinline
func MakeSack(n int) Sack { return Sack{n%2 == 0, n + 1, n + 2, 7, Word(n)} }

// WithFee is inlined, and its sum can be worked out before its call.
func WithFee(cents int) int {
	UseInt(cents)
	return cents + 30
}

// BackOff leaves no code if its argument is a constant zero.
func BackOff(n int) {
	if n > 0 {
		UseInt(n)
	}
}
