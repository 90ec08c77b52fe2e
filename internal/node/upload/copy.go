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

// A place is one table's part of a piece. Outside a batch, the piece is given as 0.
type place struct {
	piece int64
	table uint64
}

// entries is what the parent point has in one place.
type entries struct {
	files  []backup.File
	slices []backup.Slice
}

// Copy implements pb.BackupsServer.
func (s *Server) Copy(stream copyStream) error {
	first, earlier, err := receiveOrder(stream)
	if err != nil {
		return err
	}
	c, pieces := s.use(first.Order)
	if c == nil {
		return lost("the node does not have the cut")
	}
	defer c.users.Done()
	result := new(pb.CopyResponse)
	if first.Order.Batch != nil {
		err = s.copy(c, first, stream, func(ctx context.Context, m *fileMaker) error { return m.writeBatch(ctx, pieces, earlier, result) })
	} else {
		result.Tables, err = s.copyPiece(c, pieces[0].piece, first, earlier, stream)
	}
	if err != nil {
		return err
	}
	return sendResult(stream, result)
}

// use returns an order's cut, with one more user, and its pieces. It returns nil if the node lacks any of them.
func (s *Server) use(order *pb.CopyOrder) (_ *cut, pieces []keyedPiece) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c, numbers := s.cuts[order.GetCut()], []int64{order.GetPiece()}
	if c == nil || c.ctx.Err() != nil {
		return nil, nil
	} else if order.Batch != nil {
		numbers = order.Batch.Pieces
	}
	for _, number := range numbers {
		p := c.pieces[number]
		if p == nil {
			return nil, nil
		}
		base := cmp.Or(order.Batch.GetBases()[number], order.Batch.GetParent())
		pieces = append(pieces, keyedPiece{p, cmp.Or(s.baseline(base, p.Shard), p.pin.origin.since(base))})
	}
	c.users.Add(1)
	return c, pieces
}

// receiveOrder returns the first message that has no entries, and the entries before it.
func receiveOrder(stream copyStream) (*pb.CopyRequest, map[place]entries, error) {
	earlier := map[place]entries{}
	for {
		request, err := stream.Recv()
		if len(request.GetEarlier()) == 0 {
			return request, earlier, err
		}
		for _, t := range request.Earlier {
			e := earlier[place{t.Piece, t.Id}]
			for _, f := range t.Files {
				e.files = append(e.files, repository.Entry(f))
			}
			for _, s := range t.Slices {
				e.slices = append(e.slices, repository.SliceOf(s))
			}
			earlier[place{t.Piece, t.Id}] = e
		}
	}
}

// copyPiece stores one piece, unless the node has done so.
func (s *Server) copyPiece(c *cut, p *piece, first *pb.CopyRequest, earlier map[place]entries, stream copyStream) ([]*pb.CopiedTable, error) {
	s.mu.Lock()
	copied, kept := p.copied, p.tables
	s.mu.Unlock()
	if copied {
		return kept, nil
	}
	select {
	case <-p.pin.settled:
	case <-time.After(markTimeout):
		return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "the replica is catching up")
	}
	if p.pin.view == nil {
		return nil, lost("the replica missed the cut")
	}
	var tables []*pb.CopiedTable
	err := s.copy(c, first, stream, func(ctx context.Context, m *fileMaker) (err error) {
		tables, err = m.writeFiles(ctx, p.pin.view, p.Piece, earlier)
		return err
	})
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	p.copied, p.tables = true, tables
	return tables, nil
}

// copy calls write, and reports on it meanwhile. After an error, write may still be running.
func (s *Server) copy(c *cut, first *pb.CopyRequest, stream copyStream, write func(context.Context, *fileMaker) error) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	remounts := c.remounts()
	if c.hung.Load() > 0 && c.hungOn.Load() == remounts { // another would only take more memory, and keep its piece from a node that is well
		return errHung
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
		order: first.Order, store: objstore.Retrying(meter).Sharing(&c.uploadTimeout),
		window: newWindow(max(first.Order.FileSize, increment.BundleSize), int(c.width.Load())),
		kept:   func(n int64) { meter.kept.Add(n) },
		pace: func(ctx context.Context, n int) error {
			return meter.pulse.during(func() error { return cmp.Or(limit.Wait(ctx, int64(n)), s.config.Link.Wait(ctx, int64(n))) })
		},
	}
	var err error
	written := make(chan struct{})
	c.users.Add(1)
	maker.read = sync.OnceFunc(c.users.Done)
	c.writers.Go(func() {
		defer close(written)
		defer maker.read()
		if meter.Store, err = s.open(c, first.Order); err == nil {
			err = write(ctx, maker)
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
				return errHung
			}
		case <-written:
			_ = stream.Send(meter.report())
			if errors.Is(err, errUnreadable) && ctx.Err() == nil {
				return lost(err.Error())
			}
			return err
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

// sendResult sends a copy's result in messages of bounded size.
func sendResult(stream copyStream, result *pb.CopyResponse) error {
	response, size := &pb.CopyResponse{}, 0
	for _, table := range result.Tables {
		part := &pb.CopiedTable{Id: table.Id, Piece: table.Piece, Totals: table.Totals, Slices: table.Slices, Folded: table.Folded}
		for left := table.Files; ; part = (&pb.CopiedTable{Id: table.Id, Piece: table.Piece}) {
			for size += proto.Size(part); len(left) > 0 && size <= messageBytes; left = left[1:] {
				part.Files, size = append(part.Files, left[0]), size+proto.Size(left[0])
			}
			if response.Tables = append(response.Tables, part); size > messageBytes {
				if err := stream.Send(response); err != nil {
					return err
				}
				response, size = &pb.CopyResponse{}, 0
			}
			if len(left) == 0 {
				break
			}
		}
	}
	response.Done, response.Unknown, response.Damaged = true, result.Unknown, result.Damaged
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
