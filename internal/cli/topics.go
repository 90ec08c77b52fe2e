package cli

import "github.com/spf13/cobra"

// helpTopics are the pages of `longshore help TOPIC`, which hold what applies to many commands.
func helpTopics() []*cobra.Command {
	topics := []*cobra.Command{
		{
			Use: "conventions", Short: "Output, exit status, flags, sizes, URLs and globs", Long: conventions,
			Example: `  longshore tables --tables 'acme/*' --tables 'sales\[eu\]'
  longshore restore s3://backups/monday --tables-from urgent.txt --rate-limit 500MB/s`,
		},
		{
			Use: "json", Short: "The fields that --json prints", Long: jsonFields,
			Example: `  longshore tables --json | jq -r 'select(.state != "ready") | .name'
  longshore job show monday --json | jq .state`,
		},
	}
	for _, topic := range topics {
		topic.SetHelpTemplate("{{.Long}}\n\nExamples:\n{{.Example}}\n") // cobra prints no examples for a topic
	}
	return topics
}

const conventions = `These rules hold for every command.

The cluster
  --cluster DIR or LONGSHORE_CLUSTER names a folder with its addresses and credentials, made by
  up, init or cert issue.

Output
  Results go to stdout, and progress and logs to stderr. In text, control characters in names are
  escaped. --json prints one object per line, and ends a failure's stderr with
  {"error": TEXT, "exit_status": N}.

Exit status
  0 for success, 1 for failure, and 2 for bad usage. A refused command has changed nothing, and
  never will. One that cannot tell, as after Ctrl-C, says "outcome unknown" and how to find out.

Flags
  A flag is refused if it is empty, has two different values, is a count with a leading zero, or
  would have no effect beside the others. Its help says if it is repeatable or may be empty.

Sizes and rates
  64MiB, 4GB or 10MB/s. They always count bytes.

Backup URLs
  s3://bucket/prefix, gs://bucket/prefix, azblob://container/prefix, file:///path or a plain path.
  In a URL, write %, # and ? as %25, %23 and %3F. Any other escape in a bucket's prefix is refused,
  and so is a control character in a destination. A URL that one command prints can be given to another.

Globs
  * matches any text, / included, ? one character, and [a-z] one of a class. \ makes the next
  character plain. Repeat a flag for more patterns. A table's own name matches it, but is refused if
  it also matches another table, as sales[eu] does salese: write sales\[eu\].

--tables-from FILE
  Adds to --tables. Each line is one exact name, and blank lines are skipped. The file is UTF-8, or
  UTF-16 with a byte order mark, of up to 1 MiB.`

const jsonFields = `Counts and sizes are numbers, and a checksum is a string of 16 hexadecimal digits. Objects also
have the other fields of their messages in api/admin.proto.

restore, backup, jobs, job
  id, point, added_bytes, state (running, paused, succeeded, failed, cancelled), reason, tables,
  tables_done, bytes, bytes_done, seconds, digest, started_unix_ms, ended_unix_ms, selection, groups,
  groups_done, groups_failed, ranks, locations, and repeated (the job had ended before this command).
  A restore's shards_done counts the shards that are loaded and verified. traffic is kept in memory,
  so after restarts it is a lower bound.
job tables
  name, state (restoring, restored, failed), cluster_name, keys, bytes, checksum, opened_unix_ms, reason
plan, restore --dry-run
  tables, files, shards, small_shards, disk_needed, disk_free, expected_seconds (0 if unknown), refusals,
  and the most on one node over the mean as replica_skew, leader_skew and byte_skew
backups list
  id, time (RFC 3339), tables, keys, bytes (to restore it), added_bytes, encrypted, full, partial,
  cluster, digest
backups history
  id, time, event (appeared, changed, rewritten, went, oldest), keys, keys_added, bytes, previous
backups prune
  deleted (ids), kept, objects, bytes, holds, dry_run
diff --count
  name, added, changed, deleted, write_bytes, only_in (from, to or null)
tables
  name, id, version (rises with each rename), state (restoring, ready, failed, unavailable),
  seconds_left if a restoring table has an expected time, and the backup's keys, bytes and checksum,
  which are null for a created table
tables --busiest
  name, id, requests_per_second, bytes_per_second
shards
  id, state, stored_bytes, logical_bytes, replicas, leader, and for each leader's 16 busiest
  requests_per_second and bytes_per_second
nodes
  name, role, zone, address, live, leader (true on the leading coordinator), stored_bytes,
  planned_bytes (which adds what a restore has yet to load), versions (oldest, newest, release)
upgrade
  cluster_version, required_version (higher while finish is half done), newest_version, waiting_for,
  and processes, each with name, role, and versions or error
cert issue, cert show
  dir, name, role, tables, read_only, expires
cert revocations
  name, revoked_by, revoked_unix_ms
verify
  name, ok, problem, keys, bytes, checksum, matches_backup, damage`
