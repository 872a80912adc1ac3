package stitch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/token"
)

func linkTo(process int) token.Link {
	return token.Link{Incarnation: token.Incarnation(process), Sequence: 1}
}

// chainSegment is process i's part of a chain in which process root began the request.
func chainSegment(i, root int) api.Segment {
	s := api.Segment{Frames: []api.Frame{{Function: fmt.Sprint("f", i)}}}
	if i+1 <= root {
		s.Caller = linkTo(i + 1)
	}
	if i+2 <= root {
		s.Above = linkTo(i + 2)
	}
	return s
}

func describe(frames []api.Frame) (words []string) {
	for _, f := range frames {
		words = append(words, fmt.Sprintf("%d:%s%s", f.Hop, f.Function, f.Gap))
	}
	return words
}

func TestStackGoesOnAboveEachLoneGap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fates := rapid.SampledFrom([]api.Gap{"", "", "", "", api.GapCrashed, api.GapReturned, api.GapUnreachable})
		gaps := append([]api.Gap{""}, rapid.SliceOfN(fates, 0, 50).Draw(t, "callers")...)
		root := len(gaps) - 1
		var want []string
		for i, gap := range gaps {
			if gap == "" {
				want = append(want, fmt.Sprintf("%d:f%d", i, i))
			} else if want = append(want, fmt.Sprintf("%d:%s", i, gap)); gaps[i-1] != "" {
				break // nobody is left who knows the next link
			}
		}
		got := describe(Stack(context.Background(), chainSegment(0, root), func(_ context.Context, l token.Link) (api.Segment, error) {
			switch gap := gaps[l.Incarnation]; gap {
			case "":
				return chainSegment(int(l.Incarnation), root), nil
			case api.GapUnreachable:
				return api.Segment{}, errors.New("no answer")
			default:
				return Missing(gap, "p"), nil
			}
		}))
		if !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestEndlessChainsEndInAGap(t *testing.T) {
	for name, next := range map[string]func(token.Link) token.Link{
		"cycle":   func(l token.Link) token.Link { return linkTo(int(l.Incarnation)%3 + 1) },
		"endless": func(l token.Link) token.Link { return linkTo(int(l.Incarnation) + 1) },
	} {
		frames := Stack(t.Context(), chainSegment(0, 1), func(_ context.Context, l token.Link) (api.Segment, error) {
			return api.Segment{Frames: []api.Frame{{Function: "f"}}, Caller: next(l)}, nil
		})
		if len(frames) > maxHops+1 || frames[len(frames)-1].Gap != api.GapUntraced {
			t.Errorf("%s: %d frames, the last %+v", name, len(frames), frames[len(frames)-1])
		}
	}
}

func TestTwoCallersAreFetchedAtOnce(t *testing.T) {
	var both sync.WaitGroup
	both.Add(2)
	frames := Stack(t.Context(), chainSegment(0, 2), func(_ context.Context, l token.Link) (api.Segment, error) {
		both.Done()
		both.Wait()
		return chainSegment(int(l.Incarnation), 2), nil
	})
	if got := describe(frames); !slices.Equal(got, []string{"0:f0", "1:f1", "2:f2"}) {
		t.Fatal(got)
	}
}
