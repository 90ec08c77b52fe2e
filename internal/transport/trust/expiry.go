package trust

import (
	"fmt"
	"time"
)

// ExpiryNotice is how long before a certificate expires the warnings begin.
const ExpiryNotice = 30 * 24 * time.Hour

// DescribeExpiry completes a sentence that begins with a certificate. Connections between processes outlive
// their certificates, so an expiry can go unnoticed until one has to be replaced.
func DescribeExpiry(expires, now time.Time) string {
	verb := "expires"
	if !now.Before(expires) {
		verb = "expired"
	}
	return fmt.Sprintf("%s at %s, after which no new connection can be made; renew it with `longshore cert issue`, and restart what uses it",
		verb, expires.UTC().Format(time.RFC3339))
}

// CheckOwnExpiry fails if the caller's certificate, which expires at the given time, has done so.
func CheckOwnExpiry(expires time.Time) error {
	if now := time.Now(); now.After(expires) {
		return fmt.Errorf("the caller's own certificate %s", DescribeExpiry(expires, now))
	}
	return nil
}
