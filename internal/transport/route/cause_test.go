package route_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/route"
)

// fadingCatalog says once why it cannot answer, and then says nothing in time.
type fadingCatalog struct {
	route.Catalog
	asked bool
}

func (c *fadingCatalog) Locate(ctx context.Context, _ *api.LocateRequest, _ ...grpc.CallOption) (*api.LocateResponse, error) {
	if !c.asked {
		c.asked = true
		return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "the cluster has yet to be founded")
	}
	<-ctx.Done()
	return nil, status.FromContextError(ctx.Err()).Err()
}

func TestALookUpThatTheDeadlineCutsShortHidesNoEarlierAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		_, err := route.New(nil, new(fadingCatalog)).Get(ctx, &api.GetRequest{Table: "t", Key: []byte("k")})
		if err == nil || !strings.Contains(err.Error(), "yet to be founded") {
			t.Errorf("it gave %v", err)
		}
	})
}
