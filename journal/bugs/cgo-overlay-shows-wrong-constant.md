# A constant of a file with cgo came from the disk, and not from the overlay

Found by a model tester of the bugs that the project admits.

**How it showed.** With `-overlay`, `print region` gave another value than the service used.

**Cause.** The compiler sees only what cgo or cover has made of a file, so no text was kept, and the link read the disk.

**Fix.** Those tools leave the texts in the package's work folder, and the compile adds them to the archive.

**Cost.** The build cache holds those texts too.

**Test.** `TestAnOverlaysConstantsAreThoseOfAFileWithC` in e2e/frontend.
