package budget

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Slice is how many bytes background work may hash, copy or decode before it gives way. That takes about sliceTime.
const (
	Slice     = 128 << 10
	sliceTime = 200 * time.Microsecond
)

// Compute pays for n bytes that background work has just put through a processor. While the node has clients,
// it returns once everything else that is ready to run has had its turn. Wait includes it.
func (b *Budget) Compute(ctx context.Context, n int64) {
	if b.HasClients() && classOf(ctx) != Urgent {
		b.waits.note(processor.pay(n))
	}
}

// waits has the longest time for which work has lately waited for a processor. What the network brings may wait as long.
type waits struct {
	longest atomic.Int64
	at      moment
}

func (w *waits) note(wait time.Duration) {
	if wait > 0 && wait >= w.recent() {
		w.longest.Store(int64(wait))
		w.at.set()
	}
}

func (w *waits) recent() time.Duration {
	const memory = 300 * time.Millisecond
	if !w.at.within(memory) {
		return 0
	}
	return time.Duration(w.longest.Load())
}

// processor is the queue of the process's background work. There is one, as there is one Go scheduler.
var processor turns

// turns gives background work the lowest priority on the processors.
//
// Go has no priorities. It runs goroutines in turn for up to 10 ms each, and while any is ready it looks at the network
// only as often, so a request would wait for all the downloads at every hop. runtime.Gosched does not make it look.
// So background work waits for the network poller itself, on a pipe that is already readable. The scheduler asks the
// poller when a core has nothing else to run, and then finds the requests that have arrived too. One goroutine
// waits there at a time, so each idle core starts one slice, and no core idles while any is waiting.
type turns struct {
	paid atomic.Int64 // bytes, ever

	mu        sync.Mutex // held by the goroutine that waits for the poller
	in        *os.File
	out       syscall.RawConn
	freeUntil time.Time // nothing waits before then, which gives background work its least share
}

// pay returns how long the poller took, if it was asked.
func (t *turns) pay(n int64) time.Duration {
	if t.paid.Add(n)%Slice < n {
		return t.take(t.awaitPoller)
	}
	return 0
}

// take calls await, unless background work has free time left. Each wait earns it some.
func (t *turns) take(await func() error) (waited time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// Free time that is too short for one slice would still let the whole queue through, since passing takes none.
	if began := time.Now(); t.freeUntil.Sub(began) < sliceTime {
		_ = await() // with no descriptors to spare, the work just goes on
		waited = time.Since(began)
		t.freeUntil = time.Now().Add(waited / (leastShare - 1))
	}
	return waited
}

func (t *turns) awaitPoller() (err error) {
	if t.out == nil {
		var out *os.File
		if out, t.in, err = os.Pipe(); err != nil {
			return err
		}
		if t.out, err = out.SyscallConn(); err != nil {
			return err
		}
	}
	var token [1]byte
	sent := false
	// Read calls this, and if it returns false, again once the poller has seen the token.
	return t.out.Read(func(fd uintptr) (done bool) {
		if sent {
			_, _ = syscall.Read(int(fd), token[:]) // it is there
			return true
		}
		_, err := t.in.Write(token[:])
		sent = true
		return err != nil
	})
}
