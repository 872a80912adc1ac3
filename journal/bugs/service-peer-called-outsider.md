# `doctor` called both ends of a Service's connection outsiders

Found on a Kubernetes cluster.

**How it showed.** `lull doctor` and `lull break` warned of a server at each Service's address, and of a client at each pod's. In an image with no `/tmp`, `doctor` also blamed ptrace.

**Cause.** A connection was inside only if both ends named each other, and the client names the Service. The rehearsal of a launch made its file in the temporary folder.

**Fix.** Two ends are also one connection if the server's peer is the client's own address. That covers a sidecar's redirect too, and needs no word from Kubernetes. The rehearsal uses `/dev/shm`, as an agent does.

**Test.** `TestAPeerBehindAServiceIsInside` and `TestAHostWithNoTemporaryFolderPasses` in internal/doctor.

**A second case.** A connection whose source address is translated too, as when a pod reaches itself through a Service, still showed as outside. Neither end names the other, and the translation is in a network that the pod cannot see.

To call every unexplained peer unknown would have hidden nearly all real outsiders. But `doctor` already looks twice, and the kernel counts each socket's bytes. Two sockets cannot be one connection if one had received more at the first look than the other had sent at the second.
A peer is now outside only if that rules out every unexplained connection in the other direction. Otherwise `doctor` says that it is unknown. The sockets of programs that are not in Go have no counts, so they rule out nothing.

This added about 60 lines. Its test is `TestAPeerWithBothAddressesTranslatedIsUnknown`.
