package doctor

import (
	"debug/buildinfo"
	"debug/elf"
	"errors"
	"io/fs"
	"os"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// Binary says what lull can do with the program at path, which it calls name.
func Binary(path, name string) api.Finding {
	say := func(level api.Level, text string) api.Finding {
		return Findingf(level, CheckBinary, "%s: %s", name, text)
	}
	exe, err := os.Open(path)
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		return say(api.Failure, pathErr.Err.Error())
	}
	defer func() { _ = exe.Close() }()
	file, err := elf.NewFile(exe)
	if err != nil {
		return say(api.Warning, "not a Linux executable; if it is a script, check the program that it starts")
	}
	if file.Machine != elf.EM_X86_64 || file.Class != elf.ELFCLASS64 {
		return say(api.Failure, "not built for amd64; rebuild it with GOARCH=amd64")
	}
	info, err := buildinfo.Read(exe)
	if err != nil {
		return say(api.Fine, "not in Go: it pauses with the fleet, and shows as a gap in stacks")
	}
	if err := target.CheckVersion(info.GoVersion); err != nil {
		return say(api.Warning, "it pauses, but takes no breakpoints: "+err.Error())
	}
	if file.Section(".symtab") == nil || file.Section(".debug_info") == nil && file.Section(".zdebug_info") == nil {
		return say(api.Warning, "stripped: it pauses, but takes no breakpoints; build it with `lull build`, without -s or -w")
	}
	woven, err := token.Locate(file)
	if err != nil {
		return say(api.Warning, "stacks do not cross into or out of it: "+err.Error())
	}
	if warning := woven.Warning(); warning != "" {
		return say(api.Warning, warning)
	}
	return say(api.Fine, info.GoVersion+", with symbols and caller context")
}
