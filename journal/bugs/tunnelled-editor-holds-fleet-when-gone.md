# An editor that vanished behind a tunnel kept its hold

- **Found by** a model tester of the known issues.
- **Showed:** The fleet was still held 20 s after the editor's machine had left the network.
- **Cause:** The adapter asks the kernel about its own peer, which is the tunnel.
- **Fix:** None, so this is open. The protocol has no request that every editor must answer. One attempt sent an unknown request each second to editors with the id `vscode`, whose source refuses those, and took 7 s without a refusal as the end. That worked with a test client. But Emacs's dap-mode gives the same id, takes every request for `runInTerminal`, and failed in `TestEmacsDebugsAcrossServices`. So it was undone.
- **Cost:** None.
- **Test:** `TestAnEditorVanishesBehindATunnel` is expected to fail.
