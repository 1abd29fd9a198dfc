// Package filer moves the records of closed blocks into volumes, and those of waiting segments into pages, and owns that
// work in progress.
package filer
