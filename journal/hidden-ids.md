# Each item of an array has a hidden id from birth
