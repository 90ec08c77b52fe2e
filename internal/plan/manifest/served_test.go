package manifest

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// answeringStore serves a byte of each file for which answer returns nil.
type answeringStore struct {
	objstore.Store
	answer func(ctx context.Context, name string) error
}

func (s answeringStore) Read(ctx context.Context, name string, _, _ int64) (objstore.Object, error) {
	return objstore.Object{ReadCloser: io.NopCloser(strings.NewReader("x")), Size: objstore.UnknownSize}, s.answer(ctx, name)
}

func storeThat(answer func(ctx context.Context, name string) error) []objstore.Store {
	return []objstore.Store{answeringStore{answer: answer}}
}

func noneUrgent(string) bool { return false }

func loaded(t *testing.T) (*Manifest, func(file int) string) {
	request, all := write(t)
	m, err := Load(t.Context(), request)
	must(t, err)
	t.Cleanup(func() { must(t, m.Close()) })
	return m, func(file int) string { return all[file].Name }
}

func TestOneTablesFilesAreProbedTogether(t *testing.T) {
	m, name := loaded(t)
	overtaken := make(chan struct{})
	store := storeThat(func(ctx context.Context, asked string) error {
		switch asked {
		case name(100):
			select {
			case <-overtaken:
			case <-ctx.Done():
				return objstore.ErrDenied
			}
		case name(120):
			close(overtaken)
		case name(200), name(210):
			return objstore.ErrArchived
		}
		return nil
	})
	if served, err := m.NewProber().Round(t.Context(), store, 1).Served(t.Context(), 0, 300); served != 200 || !Unserved(err) {
		t.Errorf("%d files are served before %v", served, err)
	}
}

func TestTheOnlyTableThatIsServedIsFound(t *testing.T) {
	m, name := loaded(t)
	m.Tables = nil
	for i := range int64(20 * sweepStep) {
		m.Tables = append(m.Tables, backup.Table{Name: fmt.Sprint("t", i), Files: 1})
	}
	m.Tables[777].FirstFile = 1
	var requests atomic.Int64
	store := storeThat(func(_ context.Context, asked string) error {
		if requests.Add(1); asked != name(1) {
			return objstore.ErrArchived
		}
		return nil
	})
	if m.NewProber().Round(t.Context(), store, 1).FindServed(t.Context(), func(table string) bool { return table == "t777" }) != nil {
		t.Error("the first call does not find an urgent table")
	}
	round := m.NewProber().Round(t.Context(), store, 1)
	for calls := 1; round.FindServed(t.Context(), noneUrgent) != nil; calls++ {
		if calls == 20 {
			t.Fatal("a whole sweep does not find the table")
		}
	}
	if requests.Store(0); round.FindServed(t.Context(), noneUrgent) != nil || requests.Load() != 1 {
		t.Errorf("the table is not remembered: %d requests", requests.Load())
	}
}

// A job calls FindServed at most once a second.
func TestOneThawedTableAmongManyIsFoundInTenCalls(t *testing.T) {
	m, name := loaded(t)
	m.Tables = slices.Repeat([]backup.Table{{Files: 1}}, 64_000)
	m.Tables[len(m.Tables)-1].FirstFile = 1
	store := storeThat(func(_ context.Context, asked string) error {
		if asked != name(1) {
			return objstore.ErrArchived
		}
		return nil
	})
	p := m.NewProber()
	p.next = 0
	var err error
	for range 10 {
		err = p.Round(t.Context(), store, 1).FindServed(t.Context(), noneUrgent)
	}
	knownbug.Expect(t, "One thawed table among very many archived ones is found slowly", "archived", err)
}

func TestAFileThatAlwaysFailsHidesNoServedTable(t *testing.T) {
	m, name := loaded(t)
	m.Tables = []backup.Table{{Name: "failing", Files: 1}, {Name: "served", FirstFile: 1, Files: 1}}
	p := m.NewProber()
	p.control, p.next = &pb.File{Name: name(0)}, 0
	store := storeThat(func(_ context.Context, asked string) error {
		if asked == name(0) {
			return fs.ErrInvalid
		}
		return nil
	})
	if p.Round(t.Context(), store, 1).FindServed(t.Context(), noneUrgent) != nil {
		t.Error("the served table is not found")
	}
}
