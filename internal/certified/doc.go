// Package certified holds the packages of certified reads, by which one untrusted peer answers a
// lookup, and the scripted tests of their rules. docs/certified-reads.md gives those rules.
package certified
