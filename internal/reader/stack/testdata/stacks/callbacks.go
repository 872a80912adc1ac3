package main

// void descend(int depth);
// void onNewThread(void);
// long labour(int n);
import "C"

//export climb
func climb(depth C.int) {
	if depth == 0 {
		hold()
	}
	C.descend(depth - 1)
}

func init() {
	scenes = append(scenes, func() { C.descend(1) }, func() { C.onNewThread() })
	busyScenes = append(busyScenes, func() { spin(func() { sink.Add(int64(C.labour(3000))) }) })
}
