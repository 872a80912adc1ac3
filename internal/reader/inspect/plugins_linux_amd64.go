package inspect

import (
	"errors"

	"github.com/go-delve/delve/pkg/proc"
)

// Delve's tables cover the executable and its plugins together. But DWARF offsets, rows and
// annotations are each module's own, so a plugin has symbols for those, under the executable's lock.

func (s *symbols) loadPlugins() (err error) {
	for _, exe := range s.exe.plugins {
		plugin := &symbols{exe: exe, layout: s.layout, backend: s.backend, info: s.info, target: s.target, libraries: s.libraries, root: s.root, functions: map[uint64]*function{}}
		s.modules = append(s.modules, plugin)
		s.libraries.own = append(s.libraries.own, exe.info.Main.Path, exe.info.Path)
		s.libraries.addDependencies(exe.info)
		if plugin.image, err = appendImage(s.info); err == nil {
			err = plugin.loadImage()
		}
		if err != nil {
			return err
		}
		s.debugBytes += plugin.debugBytes
	}
	for _, module := range s.modules {
		module.modules = s.modules
	}
	return nil
}

// moduleOf returns the symbols of the executable or the plugin that has a function.
func (s *symbols) moduleOf(fn *proc.Function) *symbols {
	if len(s.modules) == 1 {
		return s
	}
	return s.modules[imageIndexOf(fn)]
}

// moduleWith returns the first that has code from a file, or else the executable's.
func (s *symbols) moduleWith(file string) *symbols {
	for _, module := range s.modules {
		if len(s.modules) > 1 && unitsWith(module.image, file) != nil {
			return module
		}
	}
	return s.modules[0]
}

// inEachModule gathers sites. A plugin has a copy of each package that it shares with the executable, and either may run.
func (f finder) inEachModule(find func(finder) ([]site, error)) (all []site, _ error) {
	for _, module := range f.modules {
		sites, err := find(finder{module, f.source})
		if err != nil && !errors.Is(err, errNoCode) {
			return nil, err
		}
		all = append(all, sites...)
	}
	if len(all) == 0 {
		return nil, errNoCode
	}
	return all, nil
}
