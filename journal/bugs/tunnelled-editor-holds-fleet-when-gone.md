# An editor that vanished behind a tunnel kept its hold

- **Found by** a model tester of the known issues.
- **Showed:** The fleet was still held 20 s after the editor's machine had left the network.
- **Cause:** The adapter asks the kernel about its own peer, which is the tunnel.
- **Fix:** None, so this is open. The protocol has no request that every editor must answer. One attempt sent an unknown request each second to editors with the id `vscode`, whose source refuses those, and took 7 s without a refusal as the end. That worked with a test client. But Emacs's dap-mode gives the same id, takes every request for `runInTerminal`, and failed in `TestEmacsDebugsAcrossServices`. So it was undone.
- **Also tried:** An idle editor sends nothing, so the only other sign is that the tunnel stops taking bytes. With a bare socket behind `socat`, that came 80 KiB after the far end had gone. OpenSSH's window for a channel is 2 MiB, so every holding editor would have to take about 300 KB of padding a second, and one that was busy for some seconds would lose its stop. That was not built.
- **Cost:** None.
- **Test:** `TestAnEditorVanishesBehindATunnel` is expected to fail.
