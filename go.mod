module valmont.example/kestrel

go 1.26.8
