package private

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http2/hpack"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/interp"
)

// Limits on what one move shows.
const (
	maxOutputs     = 100
	maxOutputBytes = 16 << 10 // of each
)

// collect adds the copy's new writes to the output.
func (r *runner) collect() {
	for _, w := range mergeWrites(r.copy.Output[r.written:], false) {
		if len(r.output) == maxOutputs {
			r.output = slices.Clone(r.output)
			r.output[maxOutputs-1].Omitted += len(w.Data)
			continue
		}
		r.output = append(r.output, describeWrite(r.Name, w))
	}
	r.written = len(r.copy.Output)
}

// mergeWrites joins those to the same place: all of them, or only neighbours.
func mergeWrites(writes []interp.Write, all bool) (merged []interp.Write) {
	for _, w := range writes {
		from := 0
		if !all {
			from = max(len(merged)-1, 0)
		}
		if i := slices.IndexFunc(merged[from:], func(m interp.Write) bool { return m.FD == w.FD && m.Local == w.Local && m.Remote == w.Remote }); i >= 0 {
			merged[from+i].Data = append(merged[from+i].Data, w.Data...)
		} else {
			w.Data = slices.Clone(w.Data)
			merged = append(merged, w)
		}
	}
	return merged
}

func describeWrite(process string, w interp.Write) api.Output {
	out, data := api.Output{Process: process, Kind: api.OutputFile, To: cmp.Or(w.File, fmt.Sprint("descriptor ", w.FD))}, w.Data
	switch {
	case w.FD == 1:
		out.Kind, out.To = api.OutputLog, "standard output"
	case w.FD == 2:
		out.Kind, out.To = api.OutputLog, "standard error"
	case w.IsSocket:
		if out.Kind, out.To = api.OutputSend, "a socket"; w.Remote.Port() != 0 {
			out.To = w.Remote.String()
		}
		if spelt, ok := spellFrames(data); ok && w.HasFrames {
			data = spelt
		}
	}
	shown := data[:min(len(data), maxOutputBytes)]
	out.Text, out.Omitted = escape(shown), len(data)-len(shown)
	return out
}

// spellFrames returns the headers and the data in some frames of HTTP/2, much as HTTP/1 would have them.
func spellFrames(frames []byte) (text []byte, ok bool) {
	const headerBytes, dataFrame, headersFrame, continuationFrame, tableBytes = 9, 0, 1, 9, 4096
	headers := hpack.NewDecoder(tableBytes, func(f hpack.HeaderField) { text = fmt.Appendf(text, "%s: %s\n", f.Name, f.Value) })
	for len(frames) > 0 {
		if len(frames) < headerBytes {
			return nil, false
		}
		end := headerBytes + int(binary.BigEndian.Uint32(frames)>>8)
		if end > len(frames) {
			return nil, false
		}
		switch payload := frames[headerBytes:end]; frames[3] {
		case dataFrame:
			text = append(append(text, payload...), '\n')
		case headersFrame, continuationFrame:
			if _, err := headers.Write(payload); err != nil {
				return nil, false
			}
		}
		frames = frames[end:]
	}
	return text, len(text) > 0
}

// escape keeps text, with its lines and tabs, as it is.
func escape(data []byte) string {
	var text strings.Builder
	for len(data) > 0 {
		r, size := utf8.DecodeRune(data)
		if r == utf8.RuneError && size == 1 || r < ' ' && r != '\n' && r != '\r' && r != '\t' {
			fmt.Fprintf(&text, `\x%02x`, data[0])
		} else {
			text.WriteRune(r)
		}
		data = data[size:]
	}
	return text.String()
}
