module valmont.example/kestrel-checker

go 1.26
