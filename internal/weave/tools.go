package weave

import (
	"fmt"
	"os"
	"path/filepath"

	"lull.example/lull/internal/base/lazy"
)

var word = lazy.Regexp(`'([^']*)'|"([^"]*)"|(\S+)`)

// words splits text as the go command splits GOFLAGS and -toolexec.
func words(text string) (list []string) {
	for _, match := range word().FindAllStringSubmatch(text, -1) {
		list = append(list, match[1]+match[2]+match[3])
	}
	return list
}

func runTool(args []string) error {
	cmd := toolCommand(args)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	return cmd.Run()
}

// outputs returns the files that a compile writes. From Go 1.28 the object is apart from the export data.
func outputs(command []string) []string {
	if object := flagValue(command, "-linkobj"); object != "" {
		return []string{object, flagValue(command, "-o")}
	}
	return []string{flagValue(command, "-o")}
}

// workFolder is for one compile's woven files. The go command removes it, and -trimpath hides it.
// It is beside the object, since packages share the folder of their export data.
func workFolder(command []string) string {
	return filepath.Join(filepath.Dir(outputs(command)[0]), "lull")
}

var (
	stripFlag = lazy.Regexp(`^--?[sw](=(1|t|T|true|TRUE|True))?$`)
	// takesFlags matches the linker's flags whose value is free text, and so may look like a flag.
	takesFlags = lazy.Regexp(`^--?(extldflags|buildid|installsuffix)$`)
)

// link keeps the symbols that -ldflags would strip, since a program takes no breakpoints without them.
func link(args []string) error {
	var kept []string
	for i, arg := range args {
		if !stripFlag().MatchString(arg) || i > 0 && takesFlags().MatchString(args[i-1]) {
			kept = append(kept, arg)
		}
	}
	// The go command strips by itself what it only runs, and gives that another name.
	if len(kept) == len(args) || filepath.Base(flagValue(args, "-o")) != "a.out" {
		return runTool(args)
	}
	fmt.Fprintln(os.Stderr, "lull: keeping the symbols that -ldflags=-s or -w would strip, since breakpoints need them")
	return runTool(kept)
}
