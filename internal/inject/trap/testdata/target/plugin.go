//go:build plugins

package main

import "plugin"

func init() { _, _ = plugin.Open("") }
