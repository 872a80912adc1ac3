package truth

import (
	_ "embed"
	"strings"
)

//go:embed testdata/model/idioms.go
var idiomsSource string

// notedPrefix begins the names of those constants and globals that a twin records, as it does every local variable.
const notedPrefix = "noted"

// Global is a variable of each package from GenerateIdioms. No other name hides it.
const Global = notedPrefix + "Quota"

// The linker would drop a global that nothing uses. No function of the program may use them here, since that would be hit before the record begins.
const idiomGlobals = `var notedQuota, notedLimit, notedBuffer = 1 << 40, 100, [3]byte{}
var _ = fmt.Sprint(notedQuota, notedLimit, notedBuffer)`

// settingMark begins a comment with an assignment that is worth trying before its line.
const settingMark = "// try: "

// Each idiom once had a wrong value, stop or assignment. In them, $ is a new name, and a line of … stands for random statements.
var idioms = []string{
	// The compiler lets bytes that are never written share a string's memory.
	`$text := model.Word(‹int›)
	$ := []byte($text)
	…
	model.UseInt(‹#›) // try: $[0] = 88
	model.UseInt(int($[0]) + 3*int($text[0]))
	model.UseString($text)`,

	`$text := model.Pick(model.Turns > 0, "a constant that is too long for a buffer in the frame", "")
	$, $out := []byte($text), make([]byte, model.Turns)
	…
	model.UseInt(‹#›) // try: $out = $
	$out[0]++
	model.UseInt(int($out[0]) + int($[1]) + min(cap($), cap($out)))`,

	`$ := make([]int16, 16)
	…
	model.UseInt(‹#›) // try: $ = []int16{1, 2}
	model.Watch($)`,

	// A test leaves a value in a register for the next line.
	`$ := &model.Item{Count: model.Number(‹int›)}
	model.UseInt(‹#›)
	if $.Count > 1 {
	model.UseInt($.Count - ‹#›) // try: $.Count = 5000
	…
	}`,

	`$ := &model.Parcel{ID: model.Word(‹int›)}
	model.UseInt(‹#›)
	if len($.ID) > 1 {
	model.UseString($.ID) // try: $.ID = "a longer text"
	}`,

	`if $ := model.Number(‹int›); $ < notedQuota {
	model.UseInt(notedQuota - $) // try: notedQuota = 5000
	…
	}`,

	// Each turn has variables of its own, in the same slots.
	`$first := model.MakeItem(‹int›)
	$ := &$first
	for _, $each := range []model.Item{{Count: 3}, {Count: 4}} {
	model.UseInt($each.Count) // try: $ = &$each
	}
	model.UseInt($.Count)`,

	`if model.Number(‹int›)%4 == 0 {
	const notedLimit = ‹#›
	model.UseInt(notedLimit)
	} else if model.Number(‹int›) > notedLimit {
	…
	}`,

	`model.UseInt(int(notedBuffer[model.Turns-1]))
	{
	var notedBuffer [8]byte
	const notedSize, notedLabel = len(notedBuffer), "wait…"
	notedBuffer[model.Turns] = 1
	model.UseInt(notedSize + int(notedBuffer[model.Turns]))
	model.UseString(notedLabel)
	}`,

	// Arithmetic moves ahead of the stores and calls of earlier lines.
	`for $turn := range model.Count(model.Turns) {
	$item := model.MakeItem($turn)
	$ := &$item
	$.SetCount(‹int› * 10)
	$sum := $turn*7 + ‹int›
	model.UseInt($sum + $.Count)
	}`,

	`$ := model.Number(‹int›)
	model.UseInt($)
	$ = model.Number($)
	func() {
	$ += ‹int› + 3
	model.UseInt($)
	}()`,

	`$ := &model.Item{Count: ‹int›}
	model.UseInt(model.Larger(
	model.Bump($),
	model.Bump($),
	))`,
}

// GenerateIdioms is Generate for a program that also has constants, globals, and statements in which an assignment is easy to get wrong.
func GenerateIdioms(seed uint64, functions int) Program {
	p := generate(seed, functions, generator{common: commonKinds, idioms: true})
	p.Files["model/idioms.go"] = idiomsSource
	return p
}

func (g *generator) idiom(b *block) {
	for i, part := range strings.Split(strings.ReplaceAll(g.pick(idioms...), "$", g.newName()), "\t…\n") {
		if i > 0 {
			g.nest(b, b.inner(), "{")
			g.line("}")
		}
		g.write(b, strings.TrimSpace(part))
	}
}

// Suggestion returns the assignment that GenerateIdioms proposes at a site, if there is one.
func (p Program) Suggestion(site Site) (target, source string, ok bool) {
	_, assignment, _ := strings.Cut(strings.Split(p.Files[site.File], "\n")[site.Line-1], settingMark)
	return strings.Cut(assignment, " = ")
}
