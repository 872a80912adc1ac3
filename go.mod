module lull.example/lull

go 1.26
