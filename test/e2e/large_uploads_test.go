package e2e

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

func TestANodeWhoseGatewayRefusesLargeUploadsIsNamedUntilItIsMended(t *testing.T) {
	o := newOperator(t)
	s := o.generate("b", medium)
	w := o.upWired(3)
	o.restore(s.url)
	var named, mended atomic.Bool
	gateway := objstoretest.Gateway(t, o.store.endpoint, func(r *http.Request) objstoretest.Answer {
		switch limited := strings.HasPrefix(r.RemoteAddr, w.hosts["node-2"].IP.String()+":"); {
		case r.ContentLength < 16<<10 || mended.Load():
		case limited:
			return objstoretest.Page(http.StatusRequestEntityTooLarge)
		case !named.Load() && !strings.HasSuffix(r.URL.Path, "/probe"): // so that the others do not take its work first
			return objstoretest.Page(http.StatusServiceUnavailable)
		}
		return nil
	})
	o.run("backup", "--to", strings.Replace(o.store.url("again"), o.store.endpoint, gateway, 1), "--id", "j", "--detach")
	o.awaitStatus([]string{"node-2 to the store"}, "node-1 to", "node-3 to")
	named.Store(true)
	o.run("job", "wait", "j")
	mended.Store(true)
	o.awaitStatus([]string{"problems"}, "path_")
}
