// Package e2e tests the longshore program as an operator meets it: the real binary, real processes,
// sockets and disks, and only what its commands print.
//
// Each test has its own cluster and store on loopback, and asserts nothing about speed. A failed test
// keeps its folder, with every process's log. GOFLAGS=-race also builds the program with the race detector.
package e2e
