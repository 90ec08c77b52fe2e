package jsonl

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func ignore(Record) error { return nil }

func unmarked(text []byte) []byte {
	return regexp.MustCompile(`[ \t]*\t}\n`).ReplaceAll(text, []byte("}\n"))
}

// An export may be killed between any two writes.
func TestGuardedOutputIsReadableOnlyWhenFinished(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var lines, written []byte
	for i := range 600 {
		lines, _ = Append(lines, Record{Table: "t", Key: []byte{byte(i)}, Value: []byte(strings.Repeat("}", random.IntN(1<<random.IntN(14))))})
	}
	finishing := false
	guard := NewGuard(writerFunc(func(p []byte) (int, error) {
		written = append(written, p...)
		last := written[bytes.LastIndexByte(written, '\n')+1:]
		if err := Read(bytes.NewReader(last), ignore); (err == nil) != finishing || len(p) > atomicWrite {
			t.Fatalf("after a write of %d bytes the output ends in %q, which reads with the error %v", len(p), last, err)
		}
		return len(p), nil
	}))
	for rest := lines; len(rest) > 0; {
		n := min(len(rest), random.IntN(1<<random.IntN(15)))
		if line := bytes.IndexByte(rest[n:], '\n'); random.IntN(2) == 0 {
			n += line + 1
		}
		if _, err := guard.Write(rest[:n]); err != nil {
			t.Fatal(err)
		}
		rest = rest[n:]
	}
	finishing = true
	if err := guard.Finish(nil); err != nil || !bytes.Equal(unmarked(written), lines) {
		t.Errorf("%d of %d bytes were written, with the error %v", len(written), len(lines), err)
	}
}

func guarded(t *testing.T, records int, cause error) []byte {
	var out bytes.Buffer
	guard := NewGuard(&out)
	for i := range records {
		line, _ := Append(nil, Record{Table: "t", Key: []byte{'a' + byte(i)}, Value: []byte(closingMark + "}")})
		if _, err := guard.Write(line); err != nil {
			t.Fatal(err)
		}
	}
	if err := guard.Finish(cause); !errors.Is(err, cause) {
		t.Fatal(err)
	}
	return out.Bytes()
}

// A full disk, a kill or a broken pipe may cut the output anywhere.
func TestGuardedOutputThatIsCutAtAnyByteIsRefused(t *testing.T) {
	for records := 1; records <= 4; records++ {
		whole := guarded(t, records, nil)
		for _, text := range [][]byte{whole, guarded(t, records, errors.New("failed"))} {
			for end := 1; end < len(text)-1; end++ {
				if !bytes.HasPrefix(text[:end], bytes.TrimSpace(whole)) && Read(bytes.NewReader(text[:end]), ignore) == nil {
					t.Errorf("%q reads as a whole", text[:end])
				}
			}
		}
	}
}

func TestWholeExportsMayBeJoinedSortedAndReadAsJSON(t *testing.T) {
	whole := guarded(t, 3, nil)
	lines := slices.Collect(bytes.Lines(whole))
	if slices.ContainsFunc(lines, func(line []byte) bool { return !json.Valid(line) }) || len(lines) != 3 {
		t.Errorf("%q is not three JSON lines", whole)
	}
	reversed := slices.Concat(lines[2], lines[1], lines[0])
	for _, text := range [][]byte{whole, reversed, slices.Concat(whole, whole), bytes.ReplaceAll(whole, []byte("\n"), []byte("\r\n")), unmarked(lines[0])} {
		if err := Read(bytes.NewReader(text), ignore); err != nil {
			t.Errorf("%q: %v", text, err)
		}
	}
	if err := Read(bytes.NewReader(slices.Concat(lines[0], whole)), ignore); !errors.Is(err, ErrCut) {
		t.Errorf("a cut export before a whole one gave %v", err)
	}
}

func TestAnExportWithoutItsBeginningIsRefused(t *testing.T) {
	_, rest, _ := bytes.Cut(guarded(t, 3, nil), []byte("\n"))
	if err := Read(bytes.NewReader(rest), ignore); !errors.Is(err, ErrCut) {
		t.Errorf("got %v", err)
	}
}

func TestAnExportWithoutSomeOfItsMiddleIsRefused(t *testing.T) {
	for records := 3; records < 20; records++ {
		lines := slices.Collect(bytes.Lines(guarded(t, records, nil)))
		short := slices.Concat(slices.Delete(slices.Clone(lines), records/2, records/2+1)...)
		blanked := slices.Concat(slices.Replace(slices.Clone(lines), 1, 2, []byte("\r\n"))...)
		for _, text := range [][]byte{short, blanked, slices.Concat(guarded(t, 3, nil), short), slices.Concat(short, guarded(t, 1, nil), guarded(t, 1, nil))} {
			if err := Read(bytes.NewReader(text), ignore); !errors.Is(err, ErrCut) {
				t.Errorf("%q gave %v", text, err)
			}
		}
	}
}

func TestExportsWithAndWithoutACountMayBeJoined(t *testing.T) {
	const earlier = "{\"table\":\"a\"\t \t}\n{\"table\":\"b\"}\n{\"table\":\"c\" \t\t}\n"
	whole := string(guarded(t, 5, nil))
	for _, text := range []string{earlier, earlier + whole, whole + "\n" + earlier + string(guarded(t, 1, nil)) + whole} {
		if err := Read(strings.NewReader(text), ignore); err != nil {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestACancelEndsTheWaitForIdleInput(t *testing.T) {
	idle, writer := io.Pipe()
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := ReadAhead(ctx, idle, nil); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestJoinedExportsWithoutTheirBoundaryAreRefused(t *testing.T) {
	lines := slices.Collect(bytes.Lines(slices.Concat(guarded(t, 9, nil), guarded(t, 9, nil))))
	for lost := 1; lost < 9; lost++ {
		text := bytes.Join(slices.Concat(lines[:9-lost], lines[9+lost:]), nil)
		if err := Read(bytes.NewReader(text), ignore); !errors.Is(err, ErrCut) {
			t.Errorf("without %d lines of each, got %v", lost, err)
		}
	}
}

func TestOneExportsStartAndAnothersEndAreNoExport(t *testing.T) {
	export := func(table string) []string {
		var out strings.Builder
		guard := NewGuard(&out)
		_, err := guard.Write([]byte(strings.Repeat(`{"table":"`+table+`"}`+"\n", 4)))
		if err = guard.Finish(err); err != nil {
			t.Fatal(err)
		}
		return slices.Collect(strings.Lines(out.String()))
	}
	a, b := export("a"), export("b")
	if err := Read(strings.NewReader(strings.Join(slices.Concat(a[:2], b[2:]), "")), ignore); !errors.Is(err, ErrCut) {
		t.Errorf("got %v", err)
	}
	if err := Read(strings.NewReader(strings.Join(slices.Concat(b[2:], a, b[:2]), "")), ignore); err != nil {
		t.Errorf("all their lines gave %v", err)
	}
}
