package scenario

import "valmont.example/kestrel/internal/site/yamlfile"

// Bytes is a size.
type Bytes = yamlfile.Bytes
