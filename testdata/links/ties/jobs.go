package main

import (
	"context"
	"fmt"
	"net/http"
)

func load() error { return fmt.Errorf("table %s not found", "orders") }

// startJobs starts workers that reach leaf after a request's job, and while that request waits.
func startJobs() {
	for path, work := range map[string]func(chan string){"/in-turn": takeInTurn, "/counted": takeCounted, "/switched-off": takeUntilOff} {
		jobs, done := make(chan string), make(chan struct{})
		go func() {
			work(jobs)
			close(done)
		}()
		on(path, func(*http.Request) {
			jobs <- "first"
			<-done
		})
	}
	commits := make(chan *commit)
	on("/join", func(r *http.Request) {
		c := &commit{"other", r.Context(), make(chan struct{})}
		commits <- c
		<-c.done
	})
	left := make(chan struct{})
	on("/join-and-stay", func(r *http.Request) {
		commits <- &commit{"other", r.Context(), make(chan struct{})}
		<-left
	})
	on("/leave", func(*http.Request) { close(left) })
	on("/call-leader", func(r *http.Request) { get(r.Context(), own+"/lead", nil) })
	on("/lead", func(r *http.Request) {
		write(<-commits)
		write(&commit{"own", r.Context(), make(chan struct{})})
	})
}

func takeInTurn(jobs chan string) {
	others := make(chan string, 1)
	others <- "second"
	for from := jobs; ; from = others {
		job := <-from
		if job == "second" {
			leaf(job)
			return
		}
	}
}

func takeCounted(jobs chan string) {
	var batch [1]string
	for i := 0; i < len(batch); i++ {
		job := <-jobs
		batch[i] = job
	}
	leaf(batch[0])
}

func takeUntilOff(jobs chan string) {
	idle := make(chan struct{}, 1)
	for {
		select {
		case job := <-jobs:
			fmt.Println(job)
			jobs = nil
			idle <- struct{}{}
		case <-idle:
			leaf("idle")
			return
		}
	}
}

type commit struct {
	name string
	ctx  context.Context
	done chan struct{}
}

//go:noinline
func write(c *commit) {
	close(c.done)
}
