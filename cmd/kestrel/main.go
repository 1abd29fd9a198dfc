// Kestrel is the online event filter of a detector at the Valmont collider.
package main

import "valmont.example/kestrel/cli"

func main() { cli.Main() }
