package readerapi

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/target"
)

// A plain build's variables cannot be read without its source, which a host finds only beside a running process. So the coordinator keeps it.
var (
	// ListSources, to a reader, names the files of a plain build. One from `lull build` needs none.
	ListSources = rpc.NewMethod[About[api.None], SourceList]("reader/list-sources")
	// GetSource, to the coordinator, fails if it has not kept the file.
	GetSource = rpc.NewMethod[KeptSource, string]("readers/source")
)

// A SourceList has the program's own files, and those of its libraries.
type SourceList struct {
	Own       []target.SourceQuery `json:"own"`
	Libraries []target.SourceQuery `json:"libraries"`
}

// A KeptSource is a file as a build names it.
type KeptSource struct {
	Build target.BuildID `json:"build"`
	File  string         `json:"file"`
}
