package destination

import "valmont.example/kestrel/internal/site"

// Same reports whether the URLs of two destinations name one folder, which need not exist any more.
func Same(a, b string) bool { return site.SamePlace(a, b) }
