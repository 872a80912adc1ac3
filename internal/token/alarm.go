package token

import (
	"bytes"
	"debug/elf"
	"errors"
	"io"
	"time"

	"lull.example/lull/internal/token/abi"
)

// LeaveAlarm has a program from `lull build` set an alarm anew as it starts, so that the alarm counts the fleet's time.
// Call it at the exec stop. The deadline is on CLOCK_MONOTONIC. Any other program is left as it is.
func LeaveAlarm(mem io.WriterAt, exe *elf.File, bias uint64, deadline, interval time.Duration) error {
	if _, err := Locate(exe); errors.Is(err, ErrNotWoven) {
		return nil
	} else if err != nil {
		return err
	}
	section := exe.Section(".data")
	data, err := section.Data()
	at := bytes.Index(data, []byte(abi.LullAlarmMagic))
	if at < 0 {
		return err
	}
	words := section.Addr + bias + uint64(at+len(abi.LullAlarmMagic))
	return errors.Join(writeWord(mem, words, uint64(deadline)), writeWord(mem, words+wordSize, uint64(interval)))
}
