# After an upgrade, running services took no breakpoints

Found by a model tester of the fixes, who upgraded a running fleet from the last release. Every Go service's breakpoint file was refused as another version's.

The marks in a ring's entries and a trigger's backlog had come with a new magic number, on the wrong belief that the old one had never been released.

The layout is the last release's again. Marks lie in bits that its stub leaves zero, and the backlog is now one byte that was padding, so nothing has moved. The sum in
`TestMagicMovesWithTheLayout` has changed only for those two names.

`scripts/upgrade` shows it, with `TestUpgradeStrandsNoHitOrTrap`.

Cost: until a service is restarted its stub writes no marks and leaves no room for quiet breakpoints. So a pass of `--mine` that cannot be copied counts as skipped there, even in a handler.
