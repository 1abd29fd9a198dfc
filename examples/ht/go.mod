module example.org/ht

go 1.26.8

require valmont.example/kestrel v0.0.0

replace valmont.example/kestrel => ../..
