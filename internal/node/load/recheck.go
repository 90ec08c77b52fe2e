package load

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// What one node sees is not a fact about the backup: its mount, its cache or its policy may be at fault. So before
// a node calls a file damaged, it has the shard's other replicas read that file from the store. If one of them finds the
// file intact, the node treats its own answers as failures of its path to the store, and gets the file from its peers.
// If none of them can tell, it has no proof, and asks again.

const (
	// A peer sends a space every recheckPulse while it reads the file, and is given up after recheckSilence without a byte.
	recheckPulse   = 500 * time.Millisecond
	recheckSilence = 5 * time.Second

	// An answer stands for recheckRest times as long as it took. The lack of one stands only once as long.
	recheckRest = 10

	// The answers to a recheck.
	fileIntact    = "intact"
	fileNotIntact = "not intact"
)

// finding is what the peers say of a file. The zero value means that none of them can tell.
type finding struct {
	intactOn string // a node that reads the file intact
	damaged  bool   // none does, and one has found it missing or altered
}

// witness is the peers' last finding. The file's pieces share it, since every reading takes from
// the bandwidth that the peer needs for its own download.
type witness struct {
	mu    sync.Mutex // held while the peers are asked
	last  finding
	until time.Time
}

type witnessKey struct {
	shard     uint64
	file, url string
	offset    int64
}

// find returns the result of ask, or a recent one.
func (w *witness) find(ask func() finding) finding {
	w.mu.Lock()
	defer w.mu.Unlock()
	if began := time.Now(); began.After(w.until) {
		w.last = ask()
		rest := time.Since(began)
		if w.last != (finding{}) {
			rest *= recheckRest
		}
		w.until = time.Now().Add(rest)
	}
	return w.last
}

// recheck returns wrong unchanged, unless it is about to prove the file damaged and the peers do not agree. It
// then returns an ordinary error, which is retried.
func (l *Loader) recheck(q *request, wrong error) error {
	d, f := q.download, q.file
	var due bool
	addresses := map[string]string{}
	l.locked(func() {
		h := f.failedAt(q.at)
		due = !h.rechecked && h.flaws() >= damageConfirmations-1
		// Damage fails no table of a sealed shard: the replica is filled from a peer instead.
		if due && d.replica.shard.GetState() == pb.Shard_LOADING {
			for _, r := range d.replica.shard.Replicas {
				if r.Node != l.Node {
					addresses[r.Node] = l.Address(r.Node)
				}
			}
		}
	})
	if !due {
		return wrong
	}
	w, _ := d.job.witnesses.LoadOrStore(witnessKey{d.replica.shardID, f.Name, q.at.url, f.Offset}, &witness{})
	switch found := w.(*witness).find(func() finding { return l.askPeers(q, addresses) }); {
	case found.intactOn != "":
		return fmt.Errorf("node %s reads this file intact, so check the mount, cache or access of node %s, for which %s", found.intactOn, l.Node, wrong.Error())
	case !found.damaged && len(addresses) > 0:
		return fmt.Errorf("for node %s, %s, and none of %s can read the store to confirm that",
			l.Node, wrong.Error(), strings.Join(slices.Sorted(maps.Keys(addresses)), ", "))
	}
	l.locked(func() { f.failedAt(q.at).rechecked = true })
	return wrong
}

// askPeers has the nodes read a request's file from its location.
func (l *Loader) askPeers(q *request, addresses map[string]string) (found finding) {
	d, f := q.download, q.file
	ctx, cancel := context.WithCancel(d.ctx)
	defer cancel()
	type answer struct{ node, text string }
	answers := make(chan answer)
	for node, address := range addresses {
		go func() {
			query := fmt.Sprintf("&location=%s&name=%s&offset=%d&size=%d&sha256=%x", url.QueryEscape(q.at.url), url.QueryEscape(f.Name), f.Offset, f.Size, f.Sha256)
			answers <- answer{node, l.askRecheck(ctx, d.peerURL(address, recheckPath)+query, d.key)}
		}()
	}
	for range addresses {
		switch a := <-answers; a.text {
		case fileIntact:
			found = finding{intactOn: a.node}
			cancel()
		case fileNotIntact: // two nodes agree, so a silent third is not worth a long wait
			found.damaged = found.intactOn == ""
			defer time.AfterFunc(peerGrace, cancel).Stop()
		}
	}
	return found
}

// askRecheck waits for a peer's answer for as long as the peer is reading. It returns "" if there is none.
func (l *Loader) askRecheck(ctx context.Context, url string, key backup.ObjectKey) string {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(recheckSilence, cancel)
	defer silence.Stop()
	body, err := l.ask(ctx, url, bytes.NewReader(key))
	if err != nil {
		return ""
	}
	defer func() { _ = body.Close() }()
	text, _ := io.ReadAll(readerFunc(func(p []byte) (int, error) {
		silence.Reset(recheckSilence)
		return body.Read(p)
	}))
	return strings.TrimSpace(string(text))
}

// serveRecheck reads a file of a shard's backup from the store, and says whether it has the size and SHA-256 in the query.
func (l *Loader) serveRecheck(ctx context.Context, w http.ResponseWriter, shard uint64, query url.Values, key backup.ObjectKey) {
	answer := make(chan string, 1)
	go func() {
		switch intact, err := l.storedIntact(ctx, shard, query, key); {
		case err != nil:
			answer <- "cannot tell"
		case intact:
			answer <- fileIntact
		default:
			answer <- fileNotIntact
		}
	}()
	for {
		select {
		case text := <-answer:
			_, _ = io.WriteString(w, text)
			return
		case <-time.After(recheckPulse):
			_, _ = io.WriteString(w, " ")
			_ = http.NewResponseController(w).Flush()
		}
	}
}

// storedIntact fails if this node cannot tell, which includes any wrong answer from a store that does not serve the backup's root.
func (l *Loader) storedIntact(ctx context.Context, shard uint64, query url.Values, key backup.ObjectKey) (bool, error) {
	var at *location
	var order *pb.JobOrder
	l.locked(func() {
		if r := l.replicas[shard]; r != nil && r.job != nil {
			at, order = r.job.location(query.Get("location")), r.job.order
		}
	})
	if order == nil || at == nil {
		return false, errors.New("this node has no order for the shard and location")
	}
	store, err := l.openStore(at)
	if err != nil {
		return false, err
	}
	f := &pb.File{Name: query.Get("name")}
	if _, err := fmt.Sscan(query.Get("offset")+" "+query.Get("size"), &f.Offset, &f.Size); err != nil {
		return false, err
	}
	switch size, sum, err := hashStored(ctx, repository.AsObject(store, f, key), f.Name, f.Size+1); {
	case err == nil && size == f.Size && sum == query.Get("sha256"):
		return true, nil
	case err == nil || missing(err) || errors.Is(err, objstore.ErrOutOfRange):
		return false, l.checkRoot(ctx, at, order)
	default:
		return false, err
	}
}

// hashStored returns the size and hash of an object's first bytes, up to most.
func hashStored(ctx context.Context, store objstore.Store, name string, most int64) (int64, string, error) {
	body, err := objstore.Retrying(store).Get(ctx, name)
	if err != nil {
		return 0, "", err
	}
	defer func() { _ = body.Close() }()
	sum := sha256.New()
	size, err := io.Copy(sum, io.LimitReader(body, most))
	return size, hex.EncodeToString(sum.Sum(nil)), err
}
