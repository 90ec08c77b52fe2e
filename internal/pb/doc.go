// Package pb holds the messages that coordinators and nodes exchange and store.
package pb
