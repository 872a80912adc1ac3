# An agent showed a file that only root may read

- **Found by** a model tester of the operator's tools.
- **Showed:** A service's user made `main.go` a link to a private file, and `lull list` printed it.
- **Cause:** The agent read with its own rights, followed links from its own root, and judged a file by the name in the build.
- **Fix:** Links are resolved inside the process's root. The agent then walks the real path, and checks each mode and access control list against the process's user. A file must have two of three marks: the user may read it, its real name is Go or assembly, and the build has its sum. `setfsuid` was not used, since an agent with only `CAP_DAC_OVERRIDE` cannot call it.
- **Cost:** The host no longer gives a plain build's source if the service's user cannot read it. The client's own checkout still serves.
- **Test:** `TestSourceIsFoundOnlyIfTheServicesUserMayReadIt`.
