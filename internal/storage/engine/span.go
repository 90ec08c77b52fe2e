package engine

import (
	"bytes"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
)

func isEmpty(span keys.Span) bool { return bytes.Compare(span.Start, span.End) >= 0 }

func hull(a, b keys.Span) keys.Span {
	return keys.Span{Start: earlier(a.Start, b.Start), End: later(a.End, b.End)}
}

func earlier(a, b []byte) []byte {
	if bytes.Compare(a, b) <= 0 {
		return a
	}
	return b
}

func later(a, b []byte) []byte {
	if bytes.Compare(a, b) >= 0 {
		return a
	}
	return b
}

// successor returns the smallest key above key.
func successor(key []byte) []byte { return append(slices.Clip(key), 0) }

func cloneSpan(span keys.Span) keys.Span {
	return keys.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
}
