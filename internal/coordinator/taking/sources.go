package taking

import (
	"cmp"
	"context"
	"io/fs"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/coordinator/stacks"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/snapshot"
)

// sourcesPatience is how long a snapshot waits for the text of its source files.
const sourcesPatience = 4 * time.Second

// sources fetches the files that the snapshot's own frames are in, as far as their hosts have them.
func (t *taking) sources(kept *snapshots.Kept) snapshot.Sources {
	ctx, cancel := context.WithTimeout(t.ctx, sourcesPatience)
	defer cancel()
	type file struct{ build, name string }
	type wish struct {
		file
		in stacks.Scene
		at api.Frame
	}
	var wishes []wish
	want := func(in stacks.Scene, at api.Frame) {
		f := file{in.Find(at.Place.Incarnation).Build, at.File}
		if !slices.ContainsFunc(wishes, func(w wish) bool { return w.file == f }) {
			wishes = append(wishes, wish{f, in, at})
		}
	}
	for i := range kept.Moments {
		in := stacks.Scene{Service: t.Stacks, Kept: kept, Moment: &kept.Moments[i]}
		if i == 0 || in.Moment.Incarnation != kept.Moments[i-1].Incarnation {
			frames, _ := in.KeptStack(ctx, api.Detail{}) // whoever reads it gets the error
			for _, frame := range frames {
				if frame.Gap == "" && !frame.Library {
					want(in, frame)
				}
			}
		}
		want(in, api.Frame{File: in.Moment.Hit.File, Place: api.Place{Incarnation: in.Moment.Incarnation}})
	}
	sources := snapshot.Sources{}
	for i, text := range reach.Each(wishes, func(w wish) string {
		request := api.SourceRequest{File: w.name, Sum: w.at.SourceSum}
		text, _ := t.texts.Get([2]any{w.file, request.Sum}, func() (string, error) { // one that is missing is asked for again
			source, err := stacks.ReadIn(ctx, w.in, readerapi.Source, w.at.Place.Incarnation, request)
			if source.Text == "" {
				err = cmp.Or(err, fs.ErrNotExist)
			}
			return source.Text, err
		})
		return text
	}) {
		if w := wishes[i]; text != "" && sources[w.build] == nil {
			sources[w.build] = map[string]string{w.name: text}
		} else if text != "" {
			sources[w.build][w.name] = text
		}
	}
	return sources
}
