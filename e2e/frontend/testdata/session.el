;;; One debugging session in Emacs's dap-mode, by its own commands.  -*- lexical-binding: t -*-

(package-initialize)
(require 'dap-mode)
(require 'dap-ui)
(setq dap-auto-configure-features nil dap-auto-show-output nil)

(defun await (done)
  (let ((deadline (+ (float-time) 60)))
    (while (not (funcall done))
      (when (> (float-time) deadline) (error "Gave up waiting for %S" done))
      (accept-process-output nil 0.05))))

(defun active-frame () (dap--debug-session-active-frame (dap--cur-session)))

(defun say-where (what)
  "Say where the editor has put its cursor."
  (with-current-buffer (window-buffer)
    (message "%s %s:%d" what (buffer-name) (line-number-at-pos (window-point)))))

(find-file (getenv "SOURCE"))
(forward-line (1- (string-to-number (getenv "LINE"))))
(dap-breakpoint-add)
(goto-char (point-min))

(dap-register-debug-provider "lull" #'identity)
(dap-debug (list :type "lull" :request "attach" :name "lull" :host "127.0.0.1"
                 :debugServer (string-to-number (getenv "PORT"))))
(await #'active-frame)
(say-where "stopped at")

(while (not (string-prefix-p "main.checkout" (gethash "name" (active-frame))))
  (dap-up-stack-frame 1))
(say-where "walked to")
(message "o.Quantity is %s"
         (gethash "result" (dap-request (dap--cur-session) "evaluate"
                                        :expression "o.Quantity" :frameId (gethash "id" (active-frame)))))

(call-interactively #'dap-next)
(await (lambda () (and (active-frame) (string-prefix-p "main.quote" (gethash "name" (active-frame))))))
(say-where "stepped to")

(call-interactively #'dap-continue)
(await (lambda () (not (active-frame))))
(message "continued")
