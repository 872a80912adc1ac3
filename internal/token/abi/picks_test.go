package abi

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"testing"
)

func TestPicksSurviveTheWireOrSayThatSomeDidNot(t *testing.T) {
	random, key := rand.New(rand.NewPCG(1, 2)), LullTagKey{3, 4}
	for range 10_000 {
		var picks LullPicks
		count, isShort := 1+random.IntN(LullMaxPicks), random.IntN(2) == 0
		for i := range count {
			picks.Numbers[i] = uint16(random.IntN(1<<13)<<3 | (i + 1))
		}
		before := LullToken{Caller: LullLink{5, 1 + random.Uint64N(1<<47)}, Above: LullLink{6, 7}, Tag: uint32(random.IntN(2)) * 99}
		sent, text, got := before, new([LullTextLen]byte), new(LullToken)
		sent.Pack(&picks, key, isShort)
		sent.Encode(text)
		room := map[[2]bool]int{{false, false}: 7, {true, false}: 6, {false, true}: 5, {true, true}: 3}[[2]bool{before.Tag != 0, isShort}]
		isRead := isShort && got.DecodeShort(string(text[:LullShortLen])) || got.Decode(string(text[:]))
		clear(picks.Numbers[room:])
		picks.More = count > room
		keepsAbove := !isShort && before.Tag == 0 && count <= 2
		if !isRead || got.Unpack(key) != picks || got.Tag != before.Tag || got.Followed != 0 || (got.Above == before.Above) != keepsAbove {
			t.Fatalf("%+v with %+v arrived as %+v", before, picks, got)
		}
	}
}

func (s *LullSelectors) addOne(kind LullKind, name, value string) {
	term := s.Admit(kind, name, value)
	selector := &s.List[s.Count]
	s.Count++
	selector.Terms = [...]uint64{term, term, term, term}
	selector.Sealed = selector.Seal(uint16(s.Count))
}

func FuzzQueryIsReadAsNetURLReadsIt(f *testing.F) {
	for _, query := range []string{"a=b+c", "a=b%20c&a=d", "%61=b c", "a=b%2", "a", "A=b+c", "a=b+c%00", "=&&a==b"} {
		f.Add(query, "a", "b c")
		f.Add(query, "a", "")
	}
	f.Fuzz(func(t *testing.T, query, name, value string) {
		picker := LullPicker{Selectors: new(LullSelectors)}
		picker.Selectors.addOne(LullInQuery, name, value)
		picker.Query(query)
		picks := picker.Picks()
		values, err := url.ParseQuery(query)
		if err == nil && name != "" && picks.Has(1) != slices.Contains(values[name], value) {
			t.Errorf("%q has %q, and the picks for %q=%q are %v", query, values, name, value, picks)
		}
	})
}

// BenchmarkPicker tests a browser's request, which none of 250 selectors picks. They all use names that it has.
func BenchmarkPicker(b *testing.B) {
	selectors := new(LullSelectors)
	for i := range 250 {
		selectors.addOne(LullKind(i%int(LullKinds)), "customer", fmt.Sprint("other-", i))
	}
	header := map[string][]string{
		"Accept": {"application/json"}, "Accept-Encoding": {"gzip, br"}, "Accept-Language": {"en-GB"}, "Authorization": {"Bearer 0123456789abcdef"},
		"Baggage": {"customer=cedar,plan=gold"}, "Cookie": {"theme=dark; session=0123456789"}, "Customer": {"cedar"}, "User-Agent": {"Mozilla/5.0"},
		"Traceparent": {"00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"}, "X-Forwarded-For": {"192.0.2.1"},
	}
	for b.Loop() {
		picker := LullPicker{Selectors: selectors}
		for name, values := range header {
			picker.Header(name, values[0])
		}
		picker.Query("customer=cedar&from=north&grams=1200")
		if picker.Picks() != (LullPicks{}) {
			b.Fatal("it was picked")
		}
	}
}
