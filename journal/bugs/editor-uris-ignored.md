# An editor that named files by URI got paths back

Found by reading the adapter beside the protocol's specification.

**Cause.** `initialize` did not read `pathFormat`. A URI was taken for a path, so no `substitutePath` matched it and the file could not be read, and frames came back with plain paths.

**Fix.** The adapter converts at its edge, with escapes, Windows drives and network shares. `cwd` and `substitutePath` may be URIs too. An unknown format is refused.

**Test.** `TestAnEditorMayNameFilesByURI` in e2e/frontend.
