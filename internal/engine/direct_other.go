//go:build !linux

package engine

func bypassCache(uintptr) {}

func preferHugePages([]byte) {}
