// Package tally has methods that only calculate. Each runs once in main, and all but the last once in a caller that leaves no code.
package tally

type Tally struct{ N int }

func (t *Tally) Direct(n int) {
	t.N += n
}

func (t *Tally) Nested(n int) {
	t.N += n
}

func (t *Tally) InLiteral(n int) {
	t.N += n
}

func (t *Tally) Generic(n int) {
	t.N += n
}

func (t *Tally) Wrapped(n int) {
	t.N += n
}

func (t *Tally) InFile(n int) {
	t.N += n
}

func (t *Tally) InPackage(n int) {
	t.N += n
}

func (t *Tally) ByValue(n int) {
	t.N += n
}

func (t *Tally) Passed(n int) {
	t.N += n
}

func (t *Tally) Dead(n int) {
	t.N += n
}
