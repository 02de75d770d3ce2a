use crate::harness::*;

fn try_as(user: &str, verdict: &str) -> Vec<Step> {
    vec![up(user), down("\r\nPassword: "), up("hunter2\r\0"), down(verdict)]
}

#[test]
fn each_try_has_a_verdict() {
    let script = [
        vec![
            down(b"\xff\xfd\x18Welcome\r\nhost lo\xff\xfb\x01gin: "),
            up(b"\xff\xfa\x18\0vt\xff\xf0"),
        ],
        try_as("rooo\x7ft\r\n", "\r\nLogin incorrect\r\nhost login: "),
        try_as("admin\r\0", "\r\nhost login: "),
        try_as("ann\n", "\r\nLast failed login: Mon\r\nLast login: Sun\r\n$ "),
        try_as("su\r\n", "Password incorrect"),
    ]
    .concat();
    check(23, &script, &["-root", "-admin", "+ann"]);
    check_forgets(23, &script, "hunt");
}

#[test]
fn a_bare_prompt_is_a_success_once_the_client_uses_it() {
    let script = [
        vec![down("Username: ")],
        try_as("a\r\n", "\r\n% Login invalid\r\n\r\nUsername: "),
        vec![up("b\r\ntyped ahead\r\n"), down("Password: \r\nhost%"), up("show")],
    ];
    check(2323, &script.concat(), &["-a", "+b"]);
}

#[test]
fn a_device_prompt_is_a_success_but_an_echoed_password_is_not() {
    let script = [
        vec![down("Username: ")],
        try_as("a\r\n", "hunter2#\r\nPermission denied\r\nUsername: "),
        try_as("b\r\n", "\r\nRouter>"),
    ];
    check(23, &script.concat(), &["-a", "+b"]);
}

#[test]
fn a_prompt_left_unanswered_is_no_try() {
    check(23, &[down("login: "), up("a\r\n"), down("Password: \r\nTimed out\r\nlogin: ")], &[]);
}

#[test]
fn off_its_ports_the_server_alone_shows_a_refusal() {
    let script = [
        vec![down(b"\xff\xfd\x01\xff\xfd\x1fhost login: ")],
        try_as("a\r\n", "\r\nLogin incorrect"),
    ];
    check_with(&readers(&[]), 23, &script.concat(), &["-a"]);
    assert_eq!(names(&Player::plain().play(&readers(&[]), 4242, &script.concat())), ["-"]);
}

#[test]
fn a_session_can_log_in_again_but_its_other_prompts_are_no_logins() {
    let su =
        [up("su\r\n"), down("Password: "), up("a\r\n"), down("su: Authentication failure\n$ ")];
    let script = [
        vec![down("login: ")],
        try_as("ann\r\n", "\r\nLast login: Sun\r\n$ "),
        su.to_vec(),
        vec![up("login\r\n"), down("host login: ")],
        try_as("root\r\n", "\r\nLogin incorrect\r\nhost login: "),
        try_as("root\r\n", "\r\nLogin incorrect\r\n$ "),
        su.to_vec(),
        vec![up("login\r\n"), down("host login: "), up("\x03"), down("\r\n$ "), up("ls\r\n")],
        su.to_vec(),
        vec![up("login\r\n"), down("host login: ")],
        try_as("root\r\n", "\r\n# "),
    ];
    check(23, &script.concat(), &["+ann", "-root", "-root", "+root"]);
}
