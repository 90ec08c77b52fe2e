package jsonl

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/base/knownbug"
)

func TestAnExportWhoseLostLinesAreMadeUpForIsRefused(t *testing.T) {
	lines := slices.Collect(bytes.Lines(guarded(t, 4, nil)))
	for name, text := range map[string][]byte{
		"by a repeated line":       slices.Concat(lines[0], lines[1], lines[1], lines[3]),
		"by an export of one pair": slices.Concat(lines[0], lines[1], lines[3], guarded(t, 1, nil)),
	} {
		t.Run(name, func(t *testing.T) {
			err := Read(bytes.NewReader(text), ignore)
			if err == nil {
				err = errors.New("it reads as a whole")
			} else if errors.Is(err, ErrCut) {
				err = nil
			}
			knownbug.Expect(t, "An export that lacks lines is accepted if as many others are added", "reads as a whole", err)
		})
	}
}
