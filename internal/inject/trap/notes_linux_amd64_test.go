package trap

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap/cond"
)

// textAt is where the target's memory has 43 bytes of text.
const textAt, text = 15, "the quick brown fox jumps over the lazy dog"

// armNotes sets a logpoint on main.work, which notes its argument, and then some text so many times. The text's length follows from the argument.
func (x *target) armNotes(id uint32, texts int) {
	memory := cond.Const(must.Get(strconv.ParseUint(x.ask("memory"), 10, 64)))
	steps := []*cond.Expr{cond.NoteWord(cond.Reg(0))}
	for range texts {
		steps = append(steps, cond.NoteBytes(cond.String{Data: cond.Offset(memory, textAt), Len: cond.Rem(cond.Reg(0), cond.Const(uint64(len(text))), false)}))
	}
	place := Place{PC: x.symbol("main.work").Value, Message: &Message{cond.InOrder(steps...), fmt.Sprint("format ", id)}}
	x.arm(Breakpoint{ID: id, Mode: Capture, Whole: true, Places: []Place{place}})
}

// checkNotes takes the new hits, and returns how many have their notes. It lets the others go.
func (x *target) checkNotes(texts int) (noted, others int) {
	x.t.Helper()
	hits := x.Hits(x.seen)
	for _, hit := range hits {
		note, ok := x.AppendNote(nil, hit)
		if !ok {
			others++
			x.Release(hit)
			continue
		}
		n := binary.LittleEndian.Uint64(note.Values)
		part := []byte(text[:n%uint64(len(text))])
		if noted++; hit.Outcome != Recorded || x.Format(note.Format) != fmt.Sprint("format ", hit.Breakpoint) || !bytes.Equal(note.Values[8:], bytes.Repeat(part, texts)) {
			x.t.Fatalf("%+v has the note %q", hit, note.Values)
		}
	}
	x.seen += uint64(len(hits))
	x.Ack(x.seen)
	return noted, others
}

func TestNotesOfManyThreadsGoRoundTheirRingAndGiveBackItsMemory(t *testing.T) {
	buildTarget(t)
	t.Setenv("TMPDIR", "/dev/shm") // where an agent has the file. A disk would keep pages around those in use.
	const texts, threads, calls = 20, 4, 1000
	x := start(t)
	x.armNotes(1, texts)
	x.armNotes(2, texts)
	armed := x.bytesUsed()
	for x.noteRing().head.Load() < 2*noteRingBytes {
		x.ask("work", threads, calls)
		if noted, others := x.checkNotes(texts); noted != 2*threads*calls || others > 0 {
			t.Fatalf("%d hits have notes, and %d have none", noted, others)
		}
	}
	if x.bytesUsed() > armed+2*pageBytes { // the page in use, and the one past the end
		t.Errorf("after %d hits it takes %d bytes more", x.Head(), x.bytesUsed()-armed)
	}
}

func TestAPassIsAnOrdinaryHitIfItsNoteHasNoRoom(t *testing.T) {
	t.Parallel()
	const texts, passes = 30, 40_000
	x := start(t)
	x.armNotes(1, texts)
	x.ask("time", passes)
	x.armNotes(2, texts)
	x.ask("time", lightBacklog)
	for _, hit := range x.Hits(passes) {
		if hit.Breakpoint == 2 && hit.Note == 0 {
			t.Fatalf("a flood has left no room for a quiet logpoint's note: %+v", hit)
		}
	}
	must.Succeed(t, x.Disarm(2))
	if noted, others := x.checkNotes(texts); noted < noteRingBytes/cond.MaxNoteBytes || others == 0 || noted+others != passes+2*lightBacklog {
		t.Errorf("with a full ring, %d hits have notes, and %d have none", noted, others)
	}
	x.armNotes(1, 2*texts) // only a text of up to 25 bytes fits
	x.ask("time", len(text))
	if noted, others := x.checkNotes(2 * texts); noted != 26 || others != len(text)-26 {
		t.Errorf("%d hits have notes, and %d have none", noted, others)
	}
}

func TestNotesAreFreedThoughTheirHitsWereLost(t *testing.T) {
	t.Parallel()
	x := start(t)
	x.armNotes(1, 0)
	x.ask("work", 4, lightWindow/3)
	if noted, _ := x.checkNotes(0); x.Lost() == 0 || uint64(noted)+x.Lost() != lightWindow/3*4 {
		t.Errorf("%d hits have notes, and %d were lost", noted, x.Lost())
	}
	if r := x.noteRing(); r.done != r.head.Load() {
		t.Errorf("%d bytes of notes are left", r.head.Load()-r.done)
	}
}

func TestAStubOfTheLastReleaseIsGivenNoMessage(t *testing.T) {
	t.Parallel()
	x := start(t)
	x.notesWord().Store(0)
	x.armNotes(1, 1)
	x.ask("time", 1)
	if noted, others := x.checkNotes(1); noted != 0 || others != 1 || x.TakesNotes() {
		t.Errorf("%d hits have notes, and %d have none", noted, others)
	}
}

func BenchmarkNote(b *testing.B) {
	for _, sharers := range []int{1, 100} {
		b.Run(fmt.Sprint("sharers=", sharers), func(b *testing.B) {
			x, spent := start(b), 0.0
			for id := range uint32(sharers) {
				x.armNotes(id, 2)
			}
			for left, step := b.N, 10_000/sharers; left > 0; left -= step {
				spent += must.Get(strconv.ParseFloat(x.ask("time", min(left, step)), 64))
				x.fresh()
			}
			b.ReportMetric(spent/float64(b.N), "ns/op")
		})
	}
}
