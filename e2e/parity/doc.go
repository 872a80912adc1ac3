// Package parity runs other people's tests, the standard library's and grpc-go's, first
// plain and then with hooks under random pauses, breakpoints and captures. Both runs
// must give the same results.
//
//	go test ./e2e/parity -v                       # a quick part
//	go test ./e2e/parity -v -all -timeout 60m     # every package in the list
//	go test ./e2e/parity -v -packages net/http -tests TestTransport -seed 7
package parity
