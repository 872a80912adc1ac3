package builds

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

// MaxSize is the most bytes in a binary.
const MaxSize = 4 << 30

// SlowBytesPerSecond is the pace of a build that nobody waits for. It takes about a hundredth of a core on each side.
const SlowBytesPerSecond = 4 << 20

// partsInFlight keeps a far host's link busy.
const partsInFlight = 8

// Part reads a part of a binary, and closes the file.
func Part(file *os.File, offset int64) (hostapi.BuildPart, error) {
	defer file.Close()
	return ReadPart(file, offset)
}

// ReadPart is Part, and leaves the file open.
func ReadPart(file *os.File, offset int64) (hostapi.BuildPart, error) {
	info, err := file.Stat()
	if err != nil {
		return hostapi.BuildPart{}, err
	}
	data := hostapi.NewPartData()
	n, err := file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return hostapi.BuildPart{Size: info.Size(), Data: data[:n]}, err
}

// A Getter returns a part of a binary.
type Getter func(context.Context, hostapi.BuildRequest) (hostapi.BuildPart, error)

// Fetch copies a build into a file.
func Fetch(ctx context.Context, id target.BuildID, into *os.File, get Getter) error {
	parts, ctx := errgroup.WithContext(ctx)
	parts.SetLimit(partsInFlight)
	copyPart := func(offset int64) (size int64, err error) {
		part, err := get(ctx, hostapi.BuildRequest{Build: id, Offset: offset})
		if err == nil {
			_, err = into.WriteAt(part.Data, offset)
			part.Release()
		}
		return part.Size, err
	}
	size, err := copyPart(0)
	if err != nil {
		return err
	}
	if size > MaxSize {
		return fmt.Errorf("the binary has %d MiB, and the limit is %d", size>>20, MaxSize>>20)
	}
	for offset := int64(hostapi.BuildPartBytes); offset < size && ctx.Err() == nil; offset += hostapi.BuildPartBytes {
		parts.Go(func() error {
			_, err := copyPart(offset)
			return err
		})
	}
	cancelled := ctx.Err()
	if err := parts.Wait(); err != nil || cancelled != nil {
		return errors.Join(err, cancelled)
	}
	return verify(id, into)
}
