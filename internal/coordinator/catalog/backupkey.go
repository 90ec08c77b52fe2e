package catalog

import "slices"

// HadBackupKey reports whether the cluster has ever had a backup key. Until a leader has noted that, only its jobs show it.
func (c *Catalog) HadBackupKey() bool {
	if c.header.HadBackupKey {
		return true
	}
	for _, job := range c.jobs {
		if job.Backup.GetKeyId() != "" {
			return true
		}
	}
	return false
}

// NotedBackupKey reports whether the catalog has noted that for good.
func (c *Catalog) NotedBackupKey() bool { return c.header.HadBackupKey }

// MustNoteBackupKey reports whether a leader that has a key or not should propose to note that the cluster has had one.
func (c *Catalog) MustNoteBackupKey(hasKey bool) bool {
	return !c.header.HadBackupKey && (hasKey || c.HadBackupKey())
}

// LastAskedForPlaintext reports whether the latest backup asked for plain text.
func (c *Catalog) LastAskedForPlaintext() bool {
	for _, job := range slices.Backward(c.Jobs()) {
		if job.Backup != nil {
			return job.Backup.Request.Plaintext
		}
	}
	return false
}
