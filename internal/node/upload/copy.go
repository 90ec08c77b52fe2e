package upload

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pace/budget"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/increment"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

const (
	// markTimeout bounds a copy's wait for a lagging replica to reach the mark.
	markTimeout  = 2 * time.Second
	reportEvery  = 250 * time.Millisecond
	messageBytes = 256 << 10
	// failingReads is how long reads may fail, as under brief throttling, before a copy reports trouble.
	failingReads = 2 * time.Second
	// refusalsToReport is how often one object's upload fails before its size may be the cause.
	refusalsToReport = 3
)

type copyStream = grpc.BidiStreamingServer[pb.CopyRequest, pb.CopyResponse]

func lost(why string) error { return api.Errorf(api.Reason_REASON_WRONG_NODE, "%s", why) }

// Copy implements pb.BackupsServer.
func (s *Server) Copy(stream copyStream) error {
	first, earlier, err := receiveOrder(stream)
	if err != nil {
		return err
	}
	s.mu.Lock()
	c := s.cuts[first.Order.GetCut()]
	if c == nil || c.ctx.Err() != nil || c.pieces[first.Order.Piece] == nil {
		s.mu.Unlock()
		return lost("the node does not have the cut")
	}
	p := c.pieces[first.Order.Piece]
	copied, tables := p.copied, p.tables
	c.users.Add(1)
	s.mu.Unlock()
	defer c.users.Done()

	if !copied {
		if tables, err = s.copy(c, p, first, earlier, stream); err != nil {
			return err
		}
		s.mu.Lock()
		p.copied, p.tables = true, tables
		s.mu.Unlock()
	}
	return sendTables(stream, tables)
}

// receiveOrder returns the first message that has no entries, and the entries before it, by table.
func receiveOrder(stream copyStream) (*pb.CopyRequest, map[uint64][]backup.File, error) {
	earlier := map[uint64][]backup.File{}
	for {
		request, err := stream.Recv()
		if len(request.GetEarlier()) == 0 {
			return request, earlier, err
		}
		for _, t := range request.Earlier {
			for _, f := range t.Files {
				earlier[t.Id] = append(earlier[t.Id], repository.Entry(f))
			}
		}
	}
}

func (s *Server) copy(c *cut, p *piece, first *pb.CopyRequest, earlier map[uint64][]backup.File, stream copyStream) ([]*pb.CopiedTable, error) {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	select {
	case <-p.pin.settled:
	case <-time.After(markTimeout):
		return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "the replica is catching up")
	}
	if p.pin.view == nil {
		return nil, lost("the replica missed the cut")
	}
	remounts := c.remounts()
	if c.hung.Load() > 0 && c.hungOn.Load() == remounts { // another would only take more memory, and keep its piece from a node that is well
		return nil, errHung
	}
	var limit budget.Limit
	limit.Set(first.RateLimit, first.Paused)
	go func() { // until the call returns
		for request, err := stream.Recv(); err == nil; request, err = stream.Recv() {
			limit.Set(request.RateLimit, request.Paused)
		}
	}()

	meter := &meter{pulse: &pulse{}, cut: c}
	maker := &fileMaker{
		order: first.Order, earlier: earlier, store: objstore.Retrying(meter).Sharing(&c.uploadTimeout),
		window: newWindow(max(first.Order.FileSize, increment.BundleSize), int(c.width.Load())),
		kept:   func(n int64) { meter.kept.Add(n) },
		pace: func(ctx context.Context, n int) error {
			return meter.pulse.during(func() error { return cmp.Or(limit.Wait(ctx, int64(n)), s.config.Link.Wait(ctx, int64(n))) })
		},
	}
	if since := first.Order.Since; since != nil {
		maker.unwritten = s.config.Writes.unwritten(since, keys.Span{Start: p.Start, End: p.End})
	}
	var tables []*pb.CopiedTable
	var err error
	written := make(chan struct{})
	c.users.Add(1)
	maker.read = sync.OnceFunc(c.users.Done)
	c.writers.Go(func() {
		defer close(written)
		defer maker.read()
		if meter.Store, err = s.open(c, first.Order); err == nil {
			tables, err = maker.writeFiles(ctx, p.pin.view, p.Piece)
			c.width.Store(int64(maker.window.width))
		}
	})
	maxSilence := int64(s.maxSilence)
	for ticks := time.Tick(reportEvery); ; {
		select {
		case <-ticks:
			silent, report := int64(meter.pulse.look()), meter.report()
			report.Active = silent == 0 && meter.failedRead.Load() == nil
			_ = stream.Send(report) // a broken stream ends ctx
			maxSilence = max(maxSilence, c.maxSilence.Load(), int64(2*c.uploadTimeout.Get()/reportEvery))
			if now := c.remounts(); silent == 0 {
				remounts = now
			} else if silent >= maxSilence {
				c.hungOn.Store(remounts)
				c.hung.Add(1)
				go func() {
					<-written
					c.maxSilence.Store(2 * maxSilence) // the call has returned, so the store may only be slow
					c.hung.Add(-1)
				}()
				return nil, errHung
			}
		case <-written:
			_ = stream.Send(meter.report())
			if errors.Is(err, errUnreadable) && ctx.Err() == nil {
				return nil, lost(err.Error())
			}
			return tables, err
		}
	}
}

func (s *Server) open(c *cut, order *pb.CopyOrder) (_ objstore.Store, err error) {
	c.opening.Lock()
	defer c.opening.Unlock()
	if c.store == nil {
		store, err := objstore.Open(c.ctx, order.Url, objstore.Options{Dial: s.config.Dial, Existing: cmp.Or(order.Existing, ".")})
		if err != nil {
			return nil, err
		}
		c.store = store
		c.opened.Store(&store)
	}
	return c.store, nil
}

// remounts returns objstore.Remounts for the cut's store.
func (c *cut) remounts() int64 {
	if store := c.opened.Load(); store != nil {
		return int64(objstore.Remounts(*store))
	}
	return 0
}

// sendTables sends a piece's result in messages of bounded size.
func sendTables(stream copyStream, tables []*pb.CopiedTable) error {
	response, size := &pb.CopyResponse{}, 0
	for _, table := range tables {
		part := &pb.CopiedTable{Id: table.Id, Totals: table.Totals}
		response.Tables = append(response.Tables, part)
		for _, file := range table.Files {
			if size > messageBytes {
				if err := stream.Send(response); err != nil {
					return err
				}
				part = &pb.CopiedTable{Id: table.Id}
				response, size = &pb.CopyResponse{Tables: []*pb.CopiedTable{part}}, 0
			}
			part.Files, size = append(part.Files, file), size+proto.Size(file)
		}
	}
	response.Done = true
	return stream.Send(response)
}

// A meter counts the uploads to a store.
type meter struct {
	objstore.Store
	pulse    *pulse
	heard    pulse        // beats when the store takes bytes or answers
	open     atomic.Int32 // calls that wait for the store
	kept     atomic.Int64 // bytes of the parent point, since the last report
	cut      *cut
	mu       sync.Mutex
	traffic  *api.Traffic // since the last report
	trouble  string
	refusals map[string]int // by object
	refused  int64          // as CopyResponse.RefusedBytes

	failedRead atomic.Pointer[error] // of the last read, unless a call has succeeded since
}

func (m *meter) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	m.open.Add(1)
	err := m.Store.Put(ctx, name, pulsedBody{pulsedBody{body, &m.heard}, m.pulse})
	m.open.Add(-1)
	m.pulse.beat()
	if !errors.Is(err, context.Canceled) {
		m.heard.beat()
	}
	sent, _ := body.Seek(0, io.SeekCurrent) // it is in memory
	size, _ := body.Seek(0, io.SeekEnd)
	if err != nil && sent == size && !objstore.Lasting(err) && !errors.Is(err, objstore.ErrThrottled) {
		m.cut.unanswered.Store(new(time.Now()))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.traffic == nil {
		m.traffic = &api.Traffic{}
	}
	m.traffic.Requests++
	switch {
	case err == nil:
		m.traffic.StoreBytes += size
		m.trouble = ""
		m.failedRead.Store(nil)
	case errors.Is(err, objstore.ErrThrottled):
		m.traffic.Throttled++
	case errors.Is(err, context.Canceled):
		m.traffic.Retries++
		m.trouble = "the store does not answer"
	default:
		m.traffic.Retries++
		m.trouble = err.Error()
		if m.refusals == nil {
			m.refusals = map[string]int{}
		}
		if m.refusals[name]++; m.refusals[name] >= refusalsToReport {
			m.refused = max(m.refused, size)
		}
	}
	return err
}

// Read counts each read of the parent point as life, and the wait for its answer as the store's silence.
func (m *meter) Read(ctx context.Context, name string, offset, length int64) (objstore.Object, error) {
	m.open.Add(1)
	object, err := m.Store.Read(ctx, name, offset, length)
	if m.answered(err); err == nil {
		object.ReadCloser = meteredDownload{object.ReadCloser, m}
	}
	return object, err
}

// answered ends a read's wait for the store. After a failure the silence goes on, also between the retries.
func (m *meter) answered(err error) {
	// A missing or short list is damage, which the copy gets round.
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, objstore.ErrOutOfRange) {
		m.failedRead.Store(nil)
		m.heard.beat()
	} else {
		m.failedRead.Store(&err)
	}
	m.open.Add(-1)
	m.pulse.beat()
}

type meteredDownload struct {
	io.ReadCloser
	meter *meter
}

func (d meteredDownload) Read(p []byte) (int, error) {
	d.meter.open.Add(1)
	n, err := d.ReadCloser.Read(p)
	d.meter.answered(err)
	return n, err
}

// report returns what has happened since the last report, which is taken to be reportEvery ago.
func (m *meter) report() *pb.CopyResponse {
	failed := m.failedRead.Load()
	if m.open.Load() == 0 && failed == nil {
		m.heard.beat() // nothing is expected of the store
	}
	silent := time.Duration(m.heard.look()) * reportEvery
	m.mu.Lock()
	defer m.mu.Unlock()
	report := &pb.CopyResponse{Traffic: m.traffic, Trouble: m.trouble, StoreSilentMs: silent.Milliseconds(), KeptBytes: m.kept.Swap(0)}
	if failed != nil && silent >= failingReads {
		report.Trouble = "cannot read the parent point: " + (*failed).Error()
		if errors.Is(*failed, context.Canceled) {
			report.Trouble = "the store does not answer"
		}
	}
	report.RefusedBytes, m.refused, m.traffic = m.refused, 0, nil
	return report
}
