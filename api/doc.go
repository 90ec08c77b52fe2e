// Package api holds Longshore's public gRPC protocol: KV on nodes, and
// Directory and Admin on the leading coordinator. Go programs usually want
// package client instead.
package api

//go:generate sh -c "cd .. && go tool -modfile=tools/buf/go.mod buf generate"
