// Package catalog owns the tables of what the stores hold: segments, releases, volumes and pages, and what has been
// transferred.
package catalog
