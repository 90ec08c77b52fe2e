package keys

import (
	"bytes"
	"slices"
	"sort"
)

// A Set is spans that do not overlap, in order.
type Set []Span

// Meeting returns the bounds of the run of spans that overlap span.
func (s Set) Meeting(span Span) (from, to int) {
	from = sort.Search(len(s), func(i int) bool { return bytes.Compare(s[i].End, span.Start) > 0 })
	return from, sort.Search(len(s), func(i int) bool { return bytes.Compare(s[i].Start, span.End) >= 0 })
}

// Overlaps reports whether the set has any key of span.
func (s Set) Overlaps(span Span) bool {
	from, to := s.Meeting(span)
	return from < to
}

// Gaps returns the keys of span that the set lacks.
func (s Set) Gaps(span Span) (gaps []Span) {
	from, to := s.Meeting(span)
	for _, held := range s[from:to] {
		if bytes.Compare(span.Start, held.Start) < 0 {
			gaps = append(gaps, Span{Start: span.Start, End: held.Start})
		}
		span.Start = held.End
	}
	if bytes.Compare(span.Start, span.End) < 0 {
		gaps = append(gaps, span)
	}
	return gaps
}

// Add adds the Gaps of span, and returns them.
func (s *Set) Add(span Span) []Span {
	gaps := s.Gaps(span)
	for _, gap := range gaps {
		at, _ := s.Meeting(gap)
		*s = slices.Insert(*s, at, gap)
	}
	return gaps
}
