// Package quorumpb holds the messages by which coordinators form and keep their group.
package quorumpb
