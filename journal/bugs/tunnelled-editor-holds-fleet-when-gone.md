# An editor that vanished behind a tunnel kept its hold

- **Found by** a model tester of the known issues.
- **Showed:** The fleet was still held 20 s after the editor's machine had left the network.
- **Cause:** The adapter asks the kernel about its own peer, which is the tunnel.
- **Fix:** Only for VS Code, whose source shows that it refuses any request that it does not know. The adapter sends it one each second of a hold, and takes 7 s without a refusal as its end. VS Code itself was not run. **Still open** for other editors and for `lull dlv`: neither protocol has a request that every client must answer, and go-dap's clients fail on an unknown one.
- **Cost:** VS Code loses its hold if it hangs for 7 s.
- **Test:** `TestAnEditorThatFallsSilentBehindATunnelLosesItsHold`. `TestAnEditorThatAnswersNoRequestVanishesBehindATunnel` is expected to fail.
