// Package model defines the things that all parts of Kestrel talk about: fills and runs, blocks, menus, masks, the
// orders that nodes follow, alarms and the site's status. It also names the metrics that nodes report to control.
//
// The package has only data and simple functions of that data. The calls that carry these types are defined in
// packages nodeapi and userapi.
//
// The JSON keys here are part of the control API, and many are also stored in the ledger or in a readout's state file.
// Changing a key therefore changes a format. That is why some fields named Fill have the key "run".
package model
