package jsonl

import (
	"bytes"
	"errors"
	"slices"
	"testing"
)

func TestAnExportWhoseLostLinesAreMadeUpForIsRefused(t *testing.T) {
	lines := slices.Collect(bytes.Lines(guarded(t, 4, nil)))
	older := bytes.Replace(lines[2], []byte(`"value":"`), []byte(`"value":"old`), 1)
	for name, text := range map[string][]byte{
		"by a repeated line":       slices.Concat(lines[0], lines[1], lines[1], lines[3]),
		"by an export of one pair": slices.Concat(lines[0], lines[1], lines[3], guarded(t, 1, nil)),
		"by an older line":         slices.Concat(lines[0], lines[1], older, lines[3]),
		"and sorted":               slices.Concat(lines[3], older, lines[1], lines[0]),
		"among other lines":        slices.Concat(lines[2], lines[0], lines[1], lines[1], lines[3], lines[2]),
	} {
		if err := Read(bytes.NewReader(text), ignore); !errors.Is(err, ErrCut) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAnEditorMaySaveAnExport(t *testing.T) {
	saved := slices.Concat([]byte(byteOrderMark), bytes.ReplaceAll(guarded(t, 4, nil), []byte("\n"), []byte(" \r\n\r\n  ")))
	if err := Read(bytes.NewReader(slices.Concat(saved, []byte("\n"), saved)), ignore); err != nil {
		t.Error(err)
	}
}
