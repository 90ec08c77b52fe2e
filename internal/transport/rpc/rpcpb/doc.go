// Package rpcpb holds the messages with which package rpc opens and tests connections.
package rpcpb
