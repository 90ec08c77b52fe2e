package whole_test

import (
	"fmt"
	"time"

	"github.com/longshore-db/longshore/test/whole"
)

// promoteWithin promotes a standby, and says what its job is doing if that takes longer than limit.
func promoteWithin(c *whole.Cluster, limit time.Duration, id string, flags ...string) error {
	if err := runWithin(c, limit, append([]string{"job", "promote", id}, flags...)...); err != nil {
		return fmt.Errorf("%w; %w", err, describeJob(jobNamed(c, id)))
	}
	return nil
}
