// Package tcptimer keeps the kernel from giving up on connections while the
// fleet's clock stands or crawls.
//
// A frozen process's kernel still acknowledges packets, so most connections
// outlast any pause. Three kinds do not. A sender whose peer has stopped reading
// is aborted after TCP_USER_TIMEOUT, which grpc-go servers set to 20 s. So is
// one that was closed with data unsent, after some minutes. And a connect to a
// listener whose queue is full fails after two minutes.
//
// A Guard borrows the services' sockets, relaxes those limits, and puts them
// back when fleet time has had its turn. It only watches the clock, so a stop
// never waits for it. A closed socket cannot be borrowed, so the hook of package
// family clears its TCP_USER_TIMEOUT first, and the Guard makes room at its peer.
package tcptimer
