package process

import (
	"context"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// expiredPause is how often a process whose certificate has expired looks for leaderships that it has won since.
const expiredPause = time.Second

// StepAsideOnceExpired calls stepAside again and again from when the process's certificate expires, until ctx ends.
// Its open connections last, so it would go on leading although no new client can reach it.
func (c Config) StepAsideOnceExpired(ctx context.Context, stepAside func(context.Context)) {
	for pause := time.Until(c.Folder.Expires); parallel.Sleep(ctx, pause); pause = expiredPause {
		stepAside(ctx)
	}
}
