package restores

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/diff"
)

// A comparison records its progress in the catalog, so that the next attempt keeps the patch and compares only the rest.
//
// Writes pass through the leader, so a node may have sent some that died with it. Therefore nothing that nodes hold is adopted:
//
//   - A range is recorded only once all the writes that its comparison has found are staged.
//   - Catching up is never recorded. Nodes send each attempt the keys that have been written since the comparison, or say that they cannot.

const (
	// progressVersion is the first cluster version that records progress.
	progressVersion = 7
	// A comparison records nothing until it has lasted for firstSave. Then an entry is due after 1/lostShare of the job's bytes, or
	// after saveEvery, unless entries have held it up for 1/savingShare of its time.
	firstSave   = time.Second
	saveEvery   = time.Minute
	lostShare   = 50
	savingShare = 10
	// mostProgress bounds the record's bytes. That is about 30,000 ranges, and a new leader compares any others again.
	mostProgress = 4 << 20
	// After mostResumes attempts in a row that have recorded nothing, the next begins a new patch. Each has left files and parts behind.
	mostResumes = 8
)

// openPatch begins a patch, unless the open one has progress to go on from. It calls off any switch that has written nothing.
func (w *rewinder) openPatch() error {
	r := w.job.Rewind
	w.id = rand.Uint64()
	lastResumes := r.Progress[max(len(r.Progress)-mostResumes, 0):]
	advances := slices.ContainsFunc(lastResumes, func(entry []byte) bool { return len(entry) > 0 })
	if r.Patch == 0 || !advances || r.Switch.GetStage() != pb.Switch_FENCED || w.room.dropped > 0 {
		return w.step(&pb.StepRewind{Step: &pb.StepRewind_BeginPatch{BeginPatch: true}})
	}
	if r.Switch != nil {
		if err := w.step(&pb.StepRewind{Step: &pb.StepRewind_CallOff{CallOff: true}}); err != nil {
			return err
		}
	}
	return w.record(new(pb.Progress))
}

func (w *rewinder) record(entry *pb.Progress) error {
	encoded, err := proto.Marshal(entry)
	if err != nil {
		return err
	}
	w.savedBytes += len(encoded)
	return w.step(&pb.StepRewind{Step: &pb.StepRewind_NoteProgress{NoteProgress: encoded}})
}

// resume gives the listed tables the ranges and files that are recorded for them.
func (w *rewinder) resume() error {
	type saved struct {
		*pb.Progress_Table
		files []*pb.PatchFile
	}
	byTable := map[uint64][]saved{}
	for _, encoded := range w.job.Rewind.Progress {
		entry := new(pb.Progress)
		if err := proto.Unmarshal(encoded, entry); err != nil {
			return fmt.Errorf("reading its progress: %w", err)
		}
		w.savedBytes += len(encoded)
		for _, id := range entry.Withdrawn {
			delete(byTable, id)
		}
		for _, t := range entry.Tables {
			byTable[t.Id] = append(byTable[t.Id], saved{t, entry.Files})
		}
	}
	for _, t := range w.tables {
		for _, s := range byTable[t.live.GetId()] {
			for _, i := range s.Files {
				t.files = append(t.files, s.files[i])
			}
			for _, r := range s.Ranges {
				t.group.cost.Parts -= t.dropOverlapping(r.Start, r.End)
				w.take(t, heldRange{r.Start, r.End, r.Node, r.Held, diff.ResultOf(r.Result), r.Read})
			}
		}
	}
	for _, t := range w.tables { // a comparison checks the totals only of the tables that it finishes
		if len(t.held) > 0 && !restore.Ranged(w.job.Request) && len(t.gaps(nil, nil)) == 0 && t.sum().To != t.want.Totals {
			w.forget(t.group)
		}
	}
	return nil
}

// dropOverlapping drops the held ranges that overlap the given one, and returns their number.
func (t *rewound) dropOverlapping(start, end []byte) int64 {
	before := func(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }
	first := sort.Search(len(t.held), func(i int) bool { return before(start, t.held[i].end) })
	last := sort.Search(len(t.held), func(i int) bool { return !before(t.held[i].start, end) })
	t.held = slices.Delete(t.held, first, last)
	return int64(last - first)
}

// A progress records what one stager has staged of a comparison.
type progress struct {
	*rewinder
	stager       *stager
	began, saved time.Time
	spent        time.Duration // on entries
	// unsavedBytes is about how much of the backup has been compared since the last entry.
	unsavedBytes int64
	// unsaved has, by table, the ranges since the last entry. Only its held counts.
	unsaved map[*rewound]*rewound
	// savedFiles counts, by table, the stager's files that earlier entries have covered.
	savedFiles map[*rewound]int
}

func (w *rewinder) newProgress(s *stager) *progress {
	now := time.Now()
	return &progress{rewinder: w, stager: s, began: now, saved: now, unsaved: map[*rewound]*rewound{}, savedFiles: map[*rewound]int{}}
}

// note takes a range whose writes the stager has been given, and adds an entry if one is due. It adds none while tables are closed.
func (p *progress) note(t *rewound, h heldRange) error {
	if p.job.Rewind.Switch != nil || p.savedBytes >= mostProgress || p.Versions.InUse() < progressVersion {
		return nil
	}
	p.unsaved[t] = cmp.Or(p.unsaved[t], new(rewound))
	p.unsaved[t].hold(h)
	p.unsavedBytes += t.storedBytes(h)
	due := p.unsavedBytes >= p.job.Rewind.Bytes/lostShare || time.Since(p.saved) >= saveEvery
	if lasted := time.Since(p.began); !due || lasted < firstSave || p.spent > lasted/savingShare {
		return nil
	}
	return p.save()
}

// finish adds a last entry, unless the comparison was too brief to need any.
func (p *progress) finish() error {
	if len(p.unsaved) == 0 || time.Since(p.began) < firstSave {
		return nil
	}
	return p.save()
}

func (p *progress) save() error {
	began := time.Now()
	if err := p.stager.settle(); err != nil {
		return err
	}
	entry, positions, size := new(pb.Progress), map[*pb.PatchFile]uint32{}, p.savedBytes
	for t, unsaved := range p.unsaved {
		files := p.stager.found[t.live.Id][p.savedFiles[t]:]
		p.savedFiles[t] += len(files)
		if !t.group.pending() || size >= mostProgress { // one that is set aside may lack writes
			continue
		}
		table := &pb.Progress_Table{Id: t.live.Id}
		for _, h := range unsaved.held {
			table.Ranges = append(table.Ranges, &pb.Progress_Range{Start: h.start, End: h.end, Node: h.node, Held: h.id, Result: h.result.Message(), Read: h.read})
		}
		for _, file := range files {
			if _, listed := positions[file]; !listed {
				positions[file] = uint32(len(entry.Files))
				entry.Files = append(entry.Files, file)
			}
			table.Files = append(table.Files, positions[file])
		}
		if size += proto.Size(table); size < mostProgress {
			entry.Tables = append(entry.Tables, table)
		}
	}
	clear(p.unsaved)
	entry.Withdrawn, p.withdrawn = p.withdrawn, nil
	err := p.record(entry)
	p.savedBytes = max(p.savedBytes, size)
	p.saved, p.unsavedBytes = time.Now(), 0
	p.spent += time.Since(began)
	return err
}

// settle returns once all the writes that the stager has been given are staged. It takes each of the stager's turns, which
// are free only once their files are done.
func (s *stager) settle() error {
	s.flush()
	taken := make(chan struct{})
	defer close(taken)
	for range s.nodes {
		s.group.Go(func() error {
			<-taken
			return nil
		})
	}
	return s.ctx.Err()
}
