# One flipped bit made a database open empty, with no word

Found by `TestDamageIsHarmlessOrFoundAtOpen`, once, with `-damage-runs 8000`: "the contents have changed". Its seeds are fixed, but bbolt lays the sample out anew in each run, so any run could have met it.

**Cause.** The bit turned the root page's count of tables from four to none. A file with no tables was taken for new, so it was neither checked nor set aside.

**Fix.** Such a file is new only if each of its pages is in use or free. Otherwise it is set aside, like any damaged file.

**Test.** `TestAFileThatHasLostItsTablesIsNotTakenForNew` in `internal/base/store`.

**Cost.** A new file's four pages are checked.
