//go:build ignore

package io

import "sync"

// An io.Pipe tells the transport that reads a request's body from it who has written the bytes.

type lullWriter = sync.LullPipeWriter

func lullThisWriter() lullWriter { return sync.Lull.PipeWriter() }

func lullUploadWrittenBy(writer *lullWriter) { sync.Lull.UploadWrittenBy(writer) }
