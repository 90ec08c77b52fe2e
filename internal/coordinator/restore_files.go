package coordinator

import (
	"errors"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan/manifest"
)

// A shard's entries are read partFiles at a time, and sent in messages of about partBytes.
const (
	partFiles = 128
	partBytes = 8 << 10
	// Only so many streams read at once, so that a status call or a heartbeat
	// never queues behind the thousands that open when a job starts.
	listers = 4
)

// Manifest implements pb.ControlServer. A shard's content at an epoch never
// changes, so even a deposed leader's answer is right. A late replica is not sent the tables that
// have been dropped since the seal, which its log would remove again.
func (c *coordinator) Manifest(r *pb.ManifestRequest, stream grpc.ServerStreamingServer[pb.ManifestPart]) error {
	l, err := c.leading()
	if err != nil {
		return err
	}
	var (
		s      *pb.Shard
		tables []*pb.TableRecord
		m      *manifest.Manifest
	)
	err = l.await(stream.Context(), func() bool {
		if s = l.view.Shard(r.Shard); s == nil || !slices.ContainsFunc(s.Members(), s.Loads) || s.Content.Epoch != r.Epoch {
			s = nil
			return true
		}
		if run := l.runs[s.Job]; run != nil && run.manifest != nil {
			m, tables = run.manifest, l.view.Pending(s)
		}
		return m != nil || s.Job == 0
	})
	if err != nil {
		return err
	}
	if s == nil {
		return api.Errorf(api.Reason_REASON_REFUSED, "shard %d is not loading at epoch %d", r.Shard, r.Epoch)
	}
	l.listing <- struct{}{}
	err = sendFiles(m, s, tables, func(part *pb.ManifestPart) error {
		<-l.listing
		defer func() { l.listing <- struct{}{} }()
		if m != nil {
			part.Key = m.ObjectKey()
		}
		return stream.Send(part)
	})
	<-l.listing
	if errors.Is(err, manifest.ErrSpool) {
		l.discardManifest(s.Job, m, err)
		return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: %v", err)
	}
	return err
}

// sendFiles reads and sends a shard's entries in small parts. Every node lists several shards at
// once, over a link that may be slow, so whatever one stream holds is held a thousand times.
func sendFiles(m *manifest.Manifest, s *pb.Shard, tables []*pb.TableRecord, send func(*pb.ManifestPart) error) error {
	part, size := &pb.ManifestPart{}, 0
	for _, t := range tables {
		next, left, expected := t.FirstFile, t.Files, t.Totals()
		if s.Content.Piece {
			next, left, expected = s.Content.FirstFile, s.Content.Files, &pb.Totals{}
		}
		for more := true; more; more = left > 0 {
			count := min(left, partFiles)
			files, sum, err := m.Files(next, count)
			if err != nil {
				return err
			}
			if s.Content.Piece {
				expected.Add(sum)
			}
			entry := &pb.TableFiles{Id: t.Id}
			if next, left = next+count, left-count; left == 0 {
				entry.Expected = expected
			}
			part.Tables = append(part.Tables, entry)
			for _, f := range files {
				if size > partBytes {
					if err := send(part); err != nil {
						return err
					}
					entry = &pb.TableFiles{Id: t.Id, Expected: entry.Expected}
					part, size = &pb.ManifestPart{Tables: []*pb.TableFiles{entry}}, 0
				}
				entry.Files = append(entry.Files, f)
				size += proto.Size(f)
			}
		}
	}
	return send(part)
}

// discardManifest makes a job's run read the manifest again, since its local copy is damaged.
func (l *leader) discardManifest(job uint64, m *manifest.Manifest, cause error) {
	unlock := l.lock()
	run := l.runs[job]
	current := run != nil && run.manifest == m
	if current {
		run.manifest = nil
	}
	unlock()
	if current {
		l.Log.Warn("reading a manifest again", "error", cause)
		l.closeManifest(m)
	}
}
