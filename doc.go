// Package pollen reads and writes owner-signed records in a Pollen network, a distributed hash
// table that tolerates colluding peers.
//
// A record belongs to an [Owner] and has a name. Anyone can read it, and only the holder of the
// owner's [Key] can write it. [Client.Get] returns the latest saved version or reports
// [ErrUnavailable]; it never returns a forged or rolled-back record. [Client.Update] changes a value
// that several devices write.
//
// Start with [LoadNetwork] and [Open]. Package peer runs a peer that also stores records for the
// network, and package pollentest starts a whole network inside a test.
package pollen
