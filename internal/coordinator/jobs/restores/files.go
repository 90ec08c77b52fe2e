package restores

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan/manifest"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A shard's entries are read partFiles at a time, and sent in messages of about partBytes.
const (
	partFiles = 128
	partBytes = 8 << 10
	// tableEntryBytes is about what a table takes in a part, even if it has no file.
	tableEntryBytes = 16
	// Only so many streams read at once, so that a status call or a heartbeat
	// never queues behind the thousands that open when a job starts.
	listers = 4
)

// SendFiles sends a node the file entries of its shards. A shard's content at an epoch never
// changes, so even a deposed leader's answer is right. A late replica is not sent the tables that
// have been dropped since the seal, which its log would remove again.
func (rn *Runner) SendFiles(r *pb.ManifestRequest, stream grpc.ServerStreamingServer[pb.ManifestPart]) error {
	var lists []fileList
	err := rn.Await(stream.Context(), func(v *health.View) (ready bool) {
		lists, ready = rn.fileLists(v, r.Epochs)
		return ready
	})
	if err != nil {
		return err
	}
	slices.SortFunc(lists, func(a, b fileList) int { return cmp.Compare(a.shard.Id, b.shard.Id) })
	for _, list := range lists {
		if err := rn.sendList(list, stream); err != nil {
			return err
		}
	}
	return nil
}

// A fileList is what it takes to list a shard's files without the view.
type fileList struct {
	shard    *pb.Shard
	tables   []*pb.TableRecord
	manifest *manifest.Manifest // nil for a shard of no job
}

// fileLists returns the lists of those shards that load at the given epochs, once their manifests have been read.
func (rn *Runner) fileLists(v *health.View, epochs map[uint64]uint64) (lists []fileList, ready bool) {
	manifests := rn.manifests()
	for id, epoch := range epochs {
		s := v.Shard(id)
		if s == nil || !slices.ContainsFunc(s.Members(), s.Loads) || s.Content.Epoch != epoch {
			continue
		}
		list := fileList{shard: s}
		if m := manifests[s.Job]; m != nil {
			list.manifest, list.tables = m, v.Pending(s)
		} else if s.Job != 0 {
			return nil, false
		}
		lists = append(lists, list)
	}
	return lists, true
}

// manifests returns the runs' manifests, by job. Thousands of calls may want them at once, and all hold up the view's writers meanwhile.
func (rn *Runner) manifests() map[uint64]*manifest.Manifest {
	rn.mu.Lock()
	defer rn.mu.Unlock()
	all := make(map[uint64]*manifest.Manifest, len(rn.runs))
	for number, run := range rn.runs {
		all[number] = run.manifest
	}
	return all
}

func (rn *Runner) sendList(list fileList, stream grpc.ServerStreamingServer[pb.ManifestPart]) error {
	s, m := list.shard, list.manifest
	rn.listing <- struct{}{}
	err := sendFiles(m, s, list.tables, func(part *pb.ManifestPart) error {
		<-rn.listing
		defer func() { rn.listing <- struct{}{} }()
		if part.Shard = s.Id; m != nil {
			part.Key = m.ObjectKey()
		}
		return stream.Send(part)
	})
	<-rn.listing
	if errors.Is(err, manifest.ErrSpool) {
		rn.discardManifest(s.Job, m, err)
		return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: %v", err)
	}
	return err
}

// sendFiles reads and sends a shard's entries in small parts. Every node lists several shards at
// once, over a link that may be slow, so whatever one stream holds is held a thousand times.
// The totals to expect are the manifest's alone: by the time that a late replica asks, patches may have changed those in a table's record.
func sendFiles(m *manifest.Manifest, s *pb.Shard, tables []*pb.TableRecord, send func(*pb.ManifestPart) error) error {
	part, size := &pb.ManifestPart{}, 0
	// room returns the entry of the part's last table, with room for one more message.
	room := func(m proto.Message) (*pb.TableFiles, error) {
		entry := part.Tables[len(part.Tables)-1]
		if size > partBytes {
			if err := send(part); err != nil {
				return nil, err
			}
			entry = &pb.TableFiles{Id: entry.Id}
			part, size = &pb.ManifestPart{Tables: []*pb.TableFiles{entry}}, 0
		}
		size += proto.Size(m)
		return entry, nil
	}
	for _, t := range tables {
		if size > partBytes {
			if err := send(part); err != nil {
				return err
			}
			part, size = &pb.ManifestPart{}, 0
		}
		part.Tables = append(part.Tables, &pb.TableFiles{Id: t.Id})
		size += tableEntryBytes
		next, left, expected := t.FirstFile, t.Files, &pb.Totals{}
		if s.Content.Piece {
			next, left = s.Content.FirstFile, s.Content.Files
		}
		for left > 0 {
			count := min(left, partFiles)
			files, sum, err := m.Files(next, count)
			if err != nil {
				return err
			}
			next, left = next+count, left-count
			expected.Add(sum)
			for _, f := range files {
				entry, err := room(f)
				if err != nil {
					return err
				}
				entry.Files = append(entry.Files, f)
			}
		}
		if t.SlicedAs != "" {
			start, end := s.Span().Within(t.Id)
			for _, slice := range m.Slices(t.SlicedAs, start, end) {
				message := repository.SliceMessage(&slice)
				entry, err := room(message)
				if err != nil {
					return err
				}
				entry.Slices = append(entry.Slices, message)
			}
		}
		part.Tables[len(part.Tables)-1].Expected = expected
	}
	part.Last = true
	return send(part)
}

// discardManifest makes a job's run read the manifest again, since its local copy is damaged.
func (rn *Runner) discardManifest(job uint64, m *manifest.Manifest, cause error) {
	rn.mu.Lock()
	defer rn.mu.Unlock()
	if run := rn.runs[job]; run != nil && run.manifest == m {
		run.manifest = nil
		rn.Log.Warn("reading a manifest again", "error", cause)
		rn.closeManifest(m)
	}
}
