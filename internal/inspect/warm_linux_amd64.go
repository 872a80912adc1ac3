package inspect

// Warm loads the symbols of the process's build, so that a hit need not wait.
func (p *Process) Warm() error {
	_, err := p.symbols()
	return err
}
