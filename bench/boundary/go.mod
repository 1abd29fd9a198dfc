module valmont.example/kestrel/bench/boundary

go 1.26.8

replace valmont.example/kestrel => ../..

require (
	github.com/ebitengine/purego v0.11.3
	golang.org/x/sys v0.51.0
	valmont.example/kestrel v0.0.0-00010101000000-000000000000
)

require (
	github.com/dustin/go-humanize v1.1.0 // indirect
	github.com/expr-lang/expr v1.18.1 // indirect
	github.com/klauspost/cpuid/v2 v2.4.0 // indirect
	github.com/zeebo/xxh3 v1.1.0 // indirect
	go-hep.org/x/hep v0.32.1 // indirect
	go.yaml.in/yaml/v4 v4.0.0 // indirect
	golang.org/x/text v0.43.0 // indirect
	gonum.org/v1/gonum v0.17.0 // indirect
	k8s.io/utils v0.0.0-20260108192941-914a6e750570 // indirect
)
