# Delve's client was given another service's file

- **Found by** a model tester of the clients.
- **Showed:** Two modules were built in one folder, and a frame of one pointed into the other's `main.go`.
- **Cause:** A build's path had one local file, whatever the build.
- **Fix:** The file is chosen by the build's sum, also among the folders beside a known one. A plain build has no sums, and still gets the likeliest file with a warning.
- **Cost:** None.
- **Test:** `TestDelvesFullStackHasEachServicesFrameAndFile`.
