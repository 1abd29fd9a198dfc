// Package persist owns the ledger's stored form: the keys and seals of its records, and the changes that go into the next
// commit.
package persist
