package cli

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/storage/repository"
)

// addPointFlags adds the flags that choose among a repository's recovery points.
func addPointFlags(command *cobra.Command, choice *repository.Choice) {
	flags := command.Flags()
	flags.Func("point", "in a repository, use the recovery point with this `id` (default: the newest)", func(id string) error {
		choice.ID = id
		return repository.CheckID(id)
	})
	flags.Func("as-of", "in a repository, use the newest recovery point at or before this past `time`, such as 2027-01-08T09:30Z", func(text string) (err error) {
		choice.AsOf, err = parseMoment(text)
		return err
	})
	command.MarkFlagsMutuallyExclusive("point", "as-of")
}

// parseMoment reads an RFC 3339 time, whose seconds may be left out. It must have a zone, since a wrong guess would restore the wrong data.
func parseMoment(text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00"} {
		if at, err := time.Parse(layout, strings.Replace(strings.ToUpper(text), " ", "T", 1)); err == nil && at.UnixMilli() > 0 {
			return at, nil
		}
	}
	return time.Time{}, errors.New("write a time after 1970 with its zone, as in 2027-01-08T09:30Z or 2027-01-08T10:30:15+01:00")
}

// describePoint gives a point's id and time.
func describePoint(id string) string {
	return id + ", of " + repository.TimeOf(id).Format(repository.TimeLayout)
}
