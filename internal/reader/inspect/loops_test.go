package inspect

import "testing"

func TestPollsAreToldFromOtherLoops(t *testing.T) {
	for loop, want := range map[string]bool{
		"for { q.pop().run() }":                                                 true,
		"for !q.closed() { q.pop().run() }":                                     true,
		"for range ticker.C { q.pop().run() }":                                  true,
		"for now := range time.Tick(1) { q.pop().run(now) }":                    true,
		"for range wake { q.pop().run() }":                                      true,
		"for { select { case j := <-c: j.run(); default: q.run() } }":           true,
		"for { select { case now := <-t.C: q.run(now); case <-done: return } }": true,
		"again: q.pop().run(); goto again":                                      true,
		"for _, j := range jobs { j.run() }":                                    false,
		"for j := range c { j.run() }":                                          false,
		"for try := 0; try < 3; try++ { j.run() }":                              false,
		"for { if err := s.RecvMsg(&j); err == nil { j.run() } }":               false,
		"for range 3 { j.run() }":                                               false,
		"for { j := <-c; j.run() }":                                             false,
		"for { select { case j := <-c: j.run(); case <-done: return } }":        false,
	} {
		found := digestOf("package p\nfunc f() { " + loop + " }")
		if found.Variables == nil || len(found.Polls) > 0 != want {
			t.Errorf("%s: got %+v, want a poll: %v", loop, found, want)
		}
	}
}
