// Package links follows requests across other languages, queues, replicated logs and channels.
package links
