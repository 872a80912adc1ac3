# The link under a stack had the address that its own user dialled

Found by a model tester of the clients. In the coordinator's home that is loopback, and for a user with a tunnel it is the tunnel's, so a colleague could not open it.

A stack now comes with the address that `lull status` shows, and the link uses that.

`TestStacksLinkHasTheCoordinatorsAddressAndNotATunnels` shows it.

Cost: `lull stack --json` has one more field, `address`.
