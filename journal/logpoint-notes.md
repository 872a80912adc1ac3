# Logpoint notes
