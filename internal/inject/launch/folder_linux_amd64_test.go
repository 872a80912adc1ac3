package launch

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
)

func TestWaitingCommandKeepsNoFolderOrProgramLocked(t *testing.T) {
	program := filepath.Join(t.TempDir(), "lock")
	must.Succeed(t, os.WriteFile(program, nil, 0o700))
	for _, path := range []string{t.TempDir(), program} {
		h := newHost(t)
		d := h.talk(t, buildCommander(t), "existing", path)
		d.pid()
		h.stop()
		d.proceed()
		if got := d.line(); got != "<nil>" {
			t.Errorf("%s could not be locked again: %s", path, got)
		}
		h.serve(t)
		if got := d.line(); got != "<nil>" {
			t.Errorf("the command failed: %s", got)
		}
	}
}

// Perl marks its files to be closed by an exec, which without lull comes within a millisecond.
func TestAnotherLanguagesWaitingCommandKeepsNoFileLocked(t *testing.T) {
	const script = `use Fcntl ":flock"; $| = 1; print "$$\n"; <STDIN>;
		open(my $old, ">", $ARGV[0]); flock($old, LOCK_EX);
		exec "/bin/true" unless fork;
		close $old; select(undef, undef, undef, 0.5);
		open(my $new, ">", $ARGV[0]); print flock($new, LOCK_EX | LOCK_NB) ? "free\n" : "locked\n";
		wait; print "$?\n"`
	h := newHost(t)
	d := h.talk(t, "perl", "-e", script, filepath.Join(t.TempDir(), "lock"))
	d.pid()
	h.stop()
	d.proceed()
	var showed error
	if d.line() == "locked" {
		showed = errors.New("the file is still locked 500 ms after its close")
	}
	h.serve(t)
	if status := d.line(); status != "0" {
		t.Errorf("the command's status is %s", status)
	}
	knownbug.Expect(t, "command-keeps-closed-port", showed)
}
