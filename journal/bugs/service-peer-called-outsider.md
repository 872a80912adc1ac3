# `doctor` called both ends of a Service's connection outsiders

Found on a Kubernetes cluster.

**How it showed.** `lull doctor` and `lull break` warned of a server at each Service's address, and of a client at each pod's. In an image with no `/tmp`, `doctor` also blamed ptrace.

**Cause.** A connection was inside only if both ends named each other, and the client names the Service. The rehearsal of a launch made its file in the temporary folder.

**Fix.** Two ends are also one connection if the server's peer is the client's own address. That covers a sidecar's redirect too, and needs no word from Kubernetes. The rehearsal uses `/dev/shm`, as an agent does.

**Test.** `TestAPeerBehindAServiceIsInside` and `TestAHostWithNoTemporaryFolderPasses` in internal/doctor.

**Left.** A connection whose source address is translated too, as when a pod reaches itself through a Service, still shows as outside.
