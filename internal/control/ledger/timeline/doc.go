// Package timeline owns the fills, their runs and blocks, and each fill's lists of the volumes and pages in which its
// records are filed.
package timeline
