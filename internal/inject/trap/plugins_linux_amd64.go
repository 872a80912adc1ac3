package trap

import (
	"os"
	"slices"
	"strconv"

	"golang.org/x/arch/x86/x86asm"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/x86"
)

// PluginLoaded returns an address that the program passes when it has loaded a Go plugin, and
// before any of that has run. It is zero if the program cannot load any.
func (p *Process) PluginLoaded() uint64 {
	if !p.use() {
		return 0
	}
	defer p.done()
	exe, err := os.Open(proc.Path(p.pid, "exe"))
	if err != nil {
		return 0
	}
	defer exe.Close()
	img, err := imageOf(exe)
	if err != nil || img.pluginOpen == 0 {
		return 0
	}
	program := &codeReader{image: img, exe: exe, bias: p.header.text - img.text.Addr}
	open, err := program.read(img.pluginOpen + program.bias)
	if err != nil {
		return 0
	}
	for _, pc := range open.starts {
		inst, _ := x86.Decode(open.code[pc-open.start:])
		if distance, ok := inst.Args[0].(x86asm.Rel); ok && inst.Op == x86asm.CALL && pc+uint64(inst.Len+int(distance)) == img.pluginInit+program.bias {
			return pc
		}
	}
	return 0
}

// AddPlugin lets breakpoints have places in a Go plugin that the process has loaded with a bias.
func (p *Process) AddPlugin(file *os.File, bias uint64) error {
	img, err := imageOf(file)
	if err != nil {
		return err
	}
	p.keepPlugin(span{img.text.Addr + bias, img.text.Addr + bias + img.text.Size})
	p.arming.Lock()
	defer p.arming.Unlock()
	if !slices.ContainsFunc(p.plugins, func(known *codeReader) bool { return known.bias == bias }) {
		// The file may be replaced, so it stays open until the reader is collected.
		own, err := os.Open(proc.Path(os.Getpid(), "fd/") + strconv.Itoa(int(file.Fd())))
		if err != nil {
			return err
		}
		p.plugins = append(p.plugins, &codeReader{image: img, exe: own, pid: p.pid, bias: bias})
	}
	return nil
}

// readerOf returns the reader of the plugin that has an address, or else the program's.
func (p *Process) readerOf(pc uint64, program *codeReader) *codeReader {
	for _, plugin := range p.plugins {
		if pc-plugin.bias-plugin.text.Addr < plugin.text.Size {
			return plugin
		}
	}
	return program
}

func (p *Process) pluginBiases() (biases []uint64) {
	for _, plugin := range p.plugins {
		biases = append(biases, plugin.bias)
	}
	return biases
}
