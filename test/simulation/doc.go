// Package simulation holds seeded tests of the coordinator's pure cores
// (catalog, health, restore and balance) against modelled nodes, with lost,
// repeated and reordered events. It has no code of its own.
package simulation
